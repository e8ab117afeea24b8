# L2140: the append after one that Linux had cut short was lost

**Found by** a test of what [W301](W301-append-made-twice.md) leaves. The manual lets a file gain more than its append returns, if another thread protects the buffer meanwhile. The test also checked the next append.

**How it showed.** An append of 4 MiB returned 2 MiB, and added 4. The same thread then appended four bytes. That returned 4 and `fsync` succeeded, but the file lacked them, in 24 runs of 25.

**Cause, by reading.** No piece is marked as a call's last. Until somebody else has had the inode's lock, `LongAppends::resume` takes the thread's piece at the next offset for the rest of the call, and answers it from what has landed. The next append has exactly that offset.

**Tests.** The case `append_after_one_whose_buffer_went_away_is_lost`, which holds the mount's threads that wait for the lock.
