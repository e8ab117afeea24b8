# W3. `sendfile` and its like missed a synced append

## How it showed
They ended at the old size on a mount that was cut off, on one that had run out of holds, and beside a `chmod` whose thread had no processor.

## Cause
Those calls ask nothing at the end of a file, and a sync elsewhere passes a mount that is silent or that it does not know of. The starved `chmod` kept its mount from raising the size within the read lease that a sync waits.

## Fix
Just before a file's cover ends, the mount drops its last page and gives the kernel a size that is too great, so that every read asks (`nodes/mount/src/files/cover.rs`). [W2](W2-zeros-and-short-reads.md) keeps that size from
showing as zeros, and `lseek` waits until it is taken back. A file that gets no hold [goes on being watched](W1-overlooked-readers.md). Beside a starved thread the size is raised at once, and again after its answer.

That answer would [throw stores away](L11-starved-chmod.md), so a fetch of pages that can be stored into waits until it has [cut the pages](W30-zeros-over-an-append.md).

Two parts are left. For a moment after such an answer is taken in, the size is the old one again (`fuse_do_setattr` believes it, however old). And no size is invented for a file that is open with `O_APPEND` on that mount.
An append takes its offset from that same size before it sends any request (`generic_write_checks`), so every outage would leave the offset after the next append wrong, even with no other writer.
The append could be failed with `EINTR`, which most programs in C do not repeat, or be kept out by the inode's lock, where it could not be killed. We built neither.

## Cost
While a file has no cover, those calls wait at its end as `read` does, and `statx` with `AT_STATX_DONT_SYNC` shows the invented size, which is a page greater each time.

## Tests
The cases `cut_off_mount_misses_a_synced_append`, `open_file_without_a_hold_misses_a_synced_append`, `starved_chmod_hides_a_synced_append` and `starved_chmod_hides_a_synced_append_from_a_writer`. `outage_changes_what_an_untouched_file_seems_to_hold`
and `no_size_is_invented_behind_a_padded_page_or_under_a_seek` guard against the fix itself.

## Attack
Through seven outages, no store into a mapping was lost or let past the end, and 113 copies by `cp` and `rsync` were right. `stat` and `lseek` never showed an invented size. `FIONREAD` does (`invented_size_is_shown`).
A file that had grown to the very size that was once invented for it got no new one, and so missed the next append. That is mended (`cut_off_mount_misses_an_append_after_the_size_that_it_once_invented`).

With 19,792 files open on a busy machine, a third had their size 4 s into an outage, and all after 7 s. The mount went on working, but until then it can miss an append. Files that are open only for writing cost nothing.
`cut_off_mount_with_many_open_files_misses_a_synced_append` and `cut_off_appender_misses_a_synced_append` are expected to fail.

The mount now begins 0.1 ms earlier for each file that is open for reading, and half a read lease earlier at most. With 6,000 files it had missed 21 of 30 appends. With 6,000 and with 10,000 it missed none, and invented nothing while it was in touch.
Those figures need idle processors, so no test has them. It costs a mount with so many files that a shorter silence has it invent their sizes. No margin is enough for any number, since each file takes a few notices and a lease is fixed.

The fix spared [an evicted writer](W35-evicted-writers-reads.md) and [an ordinary user's mount](W36-ordinary-users-sizes.md), and `lseek` could give an invented size in [two](W37-starved-lseek.md) [ways](W72-invented-size-by-lseek.md). Those are mended.
`stat` showed none beside a waiting `truncate`, `fallocate`, copy or write.

This fix made [W30](W30-zeros-over-an-append.md) likely.

With 8,000 files open, a mount invented no size while it was idle, beside four busy loops for each processor, or when all servers stood still for 0.3 s. At 0.6 s it invented about half, where it had invented none at 1.2 s without that margin.
`lseek`, `fstat`, `read` and `sendfile` stayed right, and took 0.12 s at most.

## Since the gate on reads
Fixed. No size is invented any more: those calls wait at [the gate](../read-gate.md), which takes one call to shut however many files are open, and touches no size that `O_APPEND` or `lseek` would use.
A catch-up that waits for a starved `chmod` is not over, so the gate is shut before the shard stops waiting for it. `cut_off_appender_misses_a_synced_append`, `cut_off_mount_with_many_open_files_misses_a_synced_append` and `synced_append_is_missed_when_a_starved_chmod_runs_at_last` now pass.
