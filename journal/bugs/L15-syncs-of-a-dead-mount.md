# L15: a dead mount's second `syncfs` succeeded on Linux 6.1 and 6.12

## How it showed
A mount was killed with unsynced writes. The first `syncfs` failed, and the next returned 0.

## Cause
Those kernels send no request for a sync. It fails only if it finds a dirty page of the loop device that cannot be written, and after the mount's death nobody dirtied the next.

## Fix
A tiny process, the heir, has the loop device and a clone of the connection behind it. Once the mount has died, it dirties the next page before it fails each write, until the file system is unmounted.
Writing through would have passed the case too, but covers no mapping, and slows every write on those kernels.

If the heir is killed together with the mount, the old behaviour is back. Of several calls at the same moment, Linux tells only one of a device's error.

## Cost
One more process for each mount on those kernels, which looks about it ten times a second. It keeps a dead mount's mount namespace alive until that is unmounted, and each failed write is a line in the kernel's log.

## Tests
The case `syncfs_after_the_mounts_death`, and `syncing::syncfs_fails_on_a_mount_that_died_with_unsynced_writes`, which now calls twenty times. Both under Linux 6.1.
The case `syncfs_after_the_death_of_a_mount_and_its_heir` shows what is left.

## Without a survivor
On these kernels `syncfs` has two sources of errors. One is the superblock's sequence, which each descriptor reports once. The other is the write of the device's dirty pages, after which they are clean, and its error is cleared by the first
who sees it. `fuse_sync_fs` returns 0 before it looks at the connection. So a second failure needs a page that has been dirtied since the first, and with every process dead nothing does that.
Only having nothing to lose would make the answer true. For writes that means writing through, and for mappings refusing them.
