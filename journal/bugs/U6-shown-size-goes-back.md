# U6, W221, H308, H309: a size that was shown went back, and marks held up the wrong calls

## How it showed
A review of the design wrote 100 bytes, called `fstat`, and paused the mount. After 20 s another mount showed the old size and mtime (U6).
An independent test under faults found that `statx` with `AT_STATX_DONT_SYNC`, `FIONREAD` and the offset after an append go back after a pause of only 2 s (the rest of W221).
It also saw `fsync` of a directory (H308), and `stat` of an empty file (H309), wait 20 s for a dead mount.

## Cause
Since [H201](../shown-sizes.md), a `stat` only had the shard log a mark, on which others waited for the writer. That ends with the writer's lease, and the buffer goes with it. The test that killed the writer was changed to pause it.
What Linux answers from its own copy of the size set no mark. A buffered create set one on a guess, and a directory's sync waited for the marks of all files that had been so created.

## Fix
- **What the mount is asked for, it commits first.** That is `stat`, both seeks, `SEEK_END`, and a read beyond the committed end. `showing.rs` has the one rule. If any write was lost meanwhile, the call looks again. Before, only an expiry made it do so, and any other error counted as success.
- **For what Linux shows unasked, others wait.** A mount buffers no write before the shard has logged that it may have some. A flush that leaves nothing behind ends that. Below level 14 nothing can be logged, so a mount writes through.
- Nothing sets a mark on a guess, and no directory's sync waits for a file.

The mark thus means "this mount may have buffered writes". So the shard no longer takes silence for proof that a `write` can be passed: only the log says so, or an expiry. Silence still lets a reader pass stores into a mapping, and the writes of a program that uses the library. Neither can have shown a size.

## Options
| Option | Verdict |
|---|---|
| Delete the marks, and let readers pass every silent writer | `statx` goes back after a pause of 2 s |
| Delete them, and let readers pass none | It needs no request. But a file that was only created, or synced a moment ago, or is merely mapped, would hold its readers for 20 s. That is H309, made common |
| Mark only before a write that lengthens the file | A lookup gives the kernel the buffered mtime, which `statx` can then show. And a read would still miss an overwrite of a mount that is merely overloaded |
| Commit every write that lengthens the file | Ends all of it, at a commit for each `write`: 2 ms for 4 KiB is 2 MB/s |

## Cost
- H201 is back, and worse: a write with an `fstat` or `fsync` after it takes two log records, one for the mark and one for the flush. So does the first write of a new file.
- If a mount dies or is frozen within about a second of an unsynced `write`, reads and `stat`s of that file wait until it expires, for up to a write lease. So does `ls -l` of its directory. They waited a read lease.
- On a store of level 12 or 13, each `write` of a mount is a commit until `baton upgrade`.

## What remains
Both need the writer to die or expire with the write unsynced. Each has a case that is expected to fail.

- **What Linux shows unasked.** It raises its size when we answer the `write`, and we hear of no later look. So the only remedy is to commit before that answer, which is the last option above.
- **Kept writes, on their own mount.** They cannot be committed. To hide them would be a wrong answer too, and to fail `stat` and `read` would keep their owner from copying the only copy elsewhere. Other mounts get an error.

## Tests
`sizes/shown.py` among the cases, and `shown` in the simulator, whose judge no longer excuses a size that goes back after an expiry, unless its writes may have been kept. Its test of the low-level `stat` kills the writer again.
The case of H201 that forbade the commit is gone.
