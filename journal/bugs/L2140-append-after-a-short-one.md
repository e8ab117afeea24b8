# L2140: the append after one that Linux had cut short was lost

**Found by** a test of what [W301](W301-append-made-twice.md) leaves. The manual lets a file gain more than its append returns, if another thread protects the buffer meanwhile. The test also checked the next append.

**How it showed.** An append of 4 MiB returned 2 MiB, and added 4. The same thread then appended four bytes. That returned 4 and `fsync` succeeded, but the file lacked them, in 24 runs of 25.

**Cause.** No piece is marked as a call's last. Until somebody else has had the inode's lock, `LongAppends::resume` takes the thread's piece at the next offset for the rest of the call, and answers it from what has landed. The next append has exactly that offset.

**The rule.** A piece may be answered from bytes that have landed only if it belongs to the call that brought them.

**Fix.** With those bytes the mount notes the thread's system call and its count of finished writes, `syscw` in `/proc/TID/io`. It compares both at each later piece, and a difference makes the piece a new append. That costs two small reads for each MiB of a long append; we did not time it.

The arguments alone would miss a thread that repeats its call with new bytes in the same buffer. To compare the bytes would bring W301 back.

**What is left.** A look that fails shows no difference, since otherwise any long append could be made twice in part. So the loss remains if the mount can read neither file at that moment, or if the call is repeated exactly under a kernel built without `CONFIG_TASK_IO_ACCOUNTING`.
A program that goes on with the rest of its buffer now always adds that twice, which the manual allows. Before, that depended on the same race.

**Tests.** The case `append_after_one_whose_buffer_went_away_is_lost`, which holds the mount's threads that wait for the lock. Its last rounds repeat the call with the same arguments.
