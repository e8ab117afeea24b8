# L13. Without a loop device, `syncfs` saved no stores

## How it showed
On a mount without a loop device, `syncfs` returned 0. After the mount's death, 4 MiB of the 32 MiB that had been stored into a mapping were left.

## Cause
Linux passes no `syncfs` to such a mount, and does not wait for its write-backs. The mount made up for that by writing through, which does not cover mappings.

## Fix
It can neither hear of the call nor fail it, so it refuses the mapping. It does not let the kernel map handles that bypass the page cache, and opens every file that can be written as such a handle.
`mmap` with `MAP_SHARED` then fails with `ENODEV`. Private mappings, and shared ones of read-only descriptors, work as before.

## Cost
Programs that need such a mapping, as SQLite's WAL mode does, fail on such a mount. `-o loose_mappings` allows them again, and with them the loss.
Readers there always use the page cache, as they do before Linux 6.6, even if the file keeps changing.

## Tests
The cases `syncfs_without_a_loop_device` and `syncfs_with_no_loop`.

## Attack
With `-o loose_mappings`, three mounts' stores kept their order under faults. The refusal was only read: the kernel makes it for any mapping that could later be made writable, so `mprotect` is no way round it.

## Since then
The setting is gone: [a mount now serves only callers that it can see](../seen-callers.md), and does not start without a loop device. See `mount_starts_without_a_loop_device`.
