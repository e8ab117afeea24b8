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
A mount that has neither file handles nor the side door, as that of an ordinary user, [enters by its root](W36-ordinary-users-sizes.md). A fetch that is in doubt and cannot look fails.

## Cost
The last page of a file that may have shrunk costs a look at the inode. A fetch past the end waits for its own mount's truncate. After a gap, each fetch reads twice until the mount has caught up.

## Tests
The cases `sendfile_invents_zeros_after_a_pause`, `sendfile_misses_a_synced_append_after_a_pause`, `read_invents_zeros_in_place_of_lost_writes`, `detached_mount_reads_zeros` and `ordinary_users_mount_sends_zeros`, and `no_attributes_are_trusted_until_the_kernel_has_taken_in_a_truncate`.

## Attack
Readers on two mounts followed growing files by `sendfile`, `splice`, `copy_file_range`, io_uring, libaio, mappings, `read`, `lseek` and `fstat`, through outages, moves, takeovers, pauses of their own mount and `umount -l`.
None ended short. The fix had made three hangs, which are mended.

- **After an outage a fetch took up to 82 s.** The mount dropped pages before each answer to its own `GETATTR`, so the kernel ignored all 200 corrections and kept an invented size. It now drops them once.
  The fetch had the right to buffer, and a take-back waits twice as long for a fetch each time, which held up another mount's reads for 6, 13 and 26 s. `reads_hang_after_an_outage` showed it in one run of two.
- **A detached mount hung for good.** A lookup through the side door waited for a fetch's page, and the fetch's next look waited for that lookup, since it had the same name. Each visit now takes a name that no other is using.
  The case is `reads_hang_on_a_detached_mount`.
- **So did its `syncfs`.** Linux keeps the side door shut during that call, which waited for a fetch that was waiting for the door. It now goes around fetches after 50 ms. The case is `reads_and_syncfs_hang_on_a_detached_mount`.

On an overloaded machine, a detached mount took up to 16 s for a read of a file that it had open for writing while another mount kept appending.

Twice in about 70,000 reads there, the zeros that pad the last page were sent as the file grew. Once that page may have been the empty one which an invented size leaves, and which is now dropped. The other was probably
[W30](W30-zeros-over-an-append.md).

Later, 150 files at a time were opened in thirteen ways, changed on another mount in ten, and read in ten. In between their mount was cut off, frozen, expired, evicted or detached, their directory was filled or moved,
or their server was killed or stopped, also two at once. That found [W35](W35-evicted-writers-reads.md) and [W36](W36-ordinary-users-sizes.md), and nothing else.
Random appends, overwrites and truncates on three mounts, beside readers of all kinds and short faults, gave zeros only to calls that overlapped a truncate, as on a local disk.
