# L2140: the append after one that Linux had cut short was lost

**Found by** a test of what [W301](W301-append-made-twice.md) leaves. The manual lets a file gain more than its append returns, if another thread protects the buffer meanwhile. The test also checked the next append.

**How it showed.** An append of 4 MiB returned 2 MiB, and added 4. The same thread then appended four bytes. That returned 4 and `fsync` succeeded, but the file lacked them, in 24 runs of 25.

**Cause.** No piece is marked as a call's last. Until somebody else has had the inode's lock, `LongAppends::resume` takes the thread's piece at the next offset for the rest of the call, and answers it from what has landed. The next append has exactly that offset.

**The rule.** A piece may be answered from bytes that have landed only if it belongs to the call that brought them.

**Fix.** With those bytes the mount notes the thread's count of finished writes, `syscw` in `/proc/TID/io`. A later piece is answered from them only if the count is the same. If it has risen, the piece is a new append. That costs one small read for each MiB of a long append; we did not time it.

Only `write`, `writev` and their `p` forms bring their rest along, and the end of each raises the count, whether it succeeds, comes short or fails. So the kind of the next call does not matter, though `io_submit` and io_uring are not counted.

If the count cannot be read at the first piece, as under a kernel without `CONFIG_TASK_IO_ACCOUNTING`, the append is made piece by piece, with the costs that W301 lists. If it cannot be read at a later one, that piece fails. A new call then gets `EINTR`, and the old one returns less than it has added. [W4445](W4445-append-without-descriptors.md) has since closed the second path.

A program that goes on with the rest of its buffer after a short count now always adds that twice, which the manual allows. Before, that depended on the same race.

**What failed.** The first fix also compared the call's arguments, and took a look that failed for no difference. That turned a doubt into a success. The arguments alone would miss a call that is repeated with new bytes in the same buffer, and to compare the bytes would bring W301 back.

**Tests.** The case `append_after_one_whose_buffer_went_away_is_lost`, which holds the mount's threads that wait for the lock. Its last rounds repeat the call with the same arguments.
