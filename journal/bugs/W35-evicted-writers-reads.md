# W35. `sendfile` and its like were stale on an evicted writer's mount

## How it showed
A mount had a file open for reading and writing, and was cut off or frozen. An operator evicted it, and another mount wrote the file and synced it.
`sendfile`, `splice` and io_uring on the first then ended at the old size. If it was frozen, they and its mappings also showed the old bytes. That lasted for up to a write lease.

## Cause
The fixes of [W3](W3-reads-that-do-not-ask.md) and [W22](W22-frozen-mount.md) spared a file for which the mount had the right to buffer, since nobody else could change it.
An eviction ends that right at once, and a silent mount does not hear of it.

## Fix
A cut-off mount invents a size for such a file as for any other. For a frozen one the deputy drops its pages and invents a size when its cover ends.
A dirty page holds that task until the mount wakes, so such files get only half of the tasks that invent sizes. What is left is that of W22.

## Cost
During an outage, `sendfile` and its like wait at the end of a file that their mount is writing. A mount that stalls for about a read lease loses the pages of such files too, so a store into one then waits until it wakes.

## Tests
The cases `cut_off_writer_misses_an_append_after_its_eviction` and `frozen_writer_sends_old_bytes_after_its_eviction`.

## Attack
Threads stored into up to 100 mapped files while their mount was paused six times, for 1.5 to 3.5 s. On Linux 7.3 and 6.12 no store was lost, no `msync` failed, the mount did not expire, and `fstat` and `lseek` gave the true sizes.
A frozen mount that was killed while its deputy waited at dirty pages left no process and no caller behind on 6.12.
