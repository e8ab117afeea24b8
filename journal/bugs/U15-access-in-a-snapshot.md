# U15: `access` calls a snapshot writable, and a read in a deleted one comes short

**Found by** the first tests of [the directory `.snapshot`](../snapshot-directory.md).

**`access`.** Mounts have `default_permissions`, so Linux answers from the mode and asks us nothing. For root it says no only on a read-only mount or for an immutable inode, and FUSE can mark neither for a part of a tree.
Hiding the write bits would not help root, and `cp -a` would restore the wrong modes. Without that option, every path everywhere would need our own checks. Neither was built.

**The fix.** Linux does ask for the mode if that has no timeout, and fails `access` with our error. So a snapshot's attributes have none, and a request gets `EROFS` if its thread is in `access` with `W_OK`, and past its walk.
An overlay only reads the file beneath, so its requests are exempt. Where `/proc` leaves a doubt, the answer is Linux's own, and `open` still refuses. A read-only bind mount on `.snapshot` would have kept every `umount` busy.

**The short read.** Linux returns the bytes that it has copied if a later page fails, as on any file system. They are right, and the next read fails. Reading past the page cache would only move the boundary to the size of one request, and was not built.

**Test.** `access_calls_a_snapshot_writable`.
