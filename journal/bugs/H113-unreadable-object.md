# H113. An object that the disk could not read made calls wait for ever

## How it showed
A tester of the clients found it. With one inode damaged on the ext4 of a directory store, `cat` of the file whose block it was never returned, and `status` said that the store was away. So it was with `ls` and a directory's head.

## Cause
The directory store took every error but a few refusals for silence, which is waited out without limit.

## Fix
It gives such an object as bytes that pass no checksum, so everything that deals with damage deals with this too. It never counts as missing.
`EUCLEAN` and `EBADMSG` always mean damage. `EIO` may also mean a disk that is away, so it counts only if it comes again between two synced writes that succeed.

## Cost
A read that meets `EIO` makes up to two small writes. A disk that takes none is still waited for.

## Tests
The case `block_that_the_disk_cannot_read`, which shows `EUCLEAN`.

## Attack
Reads that failed with EIO for 12 s, of blocks, directories, claims or the superblock, gave at worst EIO, and all was well afterwards with no restart.

A tester of the operator's tools found two rests. A damaged inode ended every listing, which held each server's start up for 30 s. Such an object is now listed, with a size of 0 (`record_that_nobody_needs_and_the_disk_cannot_read`).
And an unreadable `end/N` hung every change, since a swap read it in the old way. It is now replaced (`end_that_the_disk_cannot_read`).
Linux lets nothing replace a file whose inode itself is damaged. That write now counts as refused, so changes fail with `EIO` until the disk is mended (`end_that_the_disk_can_neither_read_nor_replace`).
