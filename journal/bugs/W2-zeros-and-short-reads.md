# W2. A read that had waited gave zeros, or ended short of synced bytes

## How it showed
After a pause, `sendfile` gave 5,000 synced bytes followed by 95,000 zeros, or missed a synced append. After an expiry or `umount -l`, a plain `read` gave zeros too.

## Cause
The kernel pads a short fetch with zeros, and ignores that it was short if anything has touched the inode meanwhile. And a read that has waited for its pages ends at the size that the kernel then believes.
The mount answered fetches before it had set that size right. A detached mount could not set it at all.

## Fix
A short fetch is answered only once a look at the inode shows that the kernel believes no more (`nodes/mount/src/kernel/fetches.rs`). It fails if 200 corrections are ignored. After a gap in the file's cover,
any fetch first drops the other pages and raises the size, and so do direct reads and copies. A detached mount reaches its inodes by the side door, which now opens on a loop device too.
The independent check found a sibling: during its own `ftruncate`, a mount showed the old size after others had shown the new one. Attributes now get no timeout until the kernel has taken the truncate in.
A mount that has neither file handles nor the side door, as that of an ordinary user, still cannot see its kernel's size.

## Cost
The last page of a file that may have shrunk costs a look at the inode. A fetch past the end waits for its own mount's truncate. After a gap, each fetch reads twice until the mount has caught up.

## Tests
The cases `sendfile_invents_zeros_after_a_pause`, `sendfile_misses_a_synced_append_after_a_pause`, `read_invents_zeros_in_place_of_lost_writes` and `detached_mount_reads_zeros`, and `no_attributes_are_trusted_until_the_kernel_has_taken_in_a_truncate`.
