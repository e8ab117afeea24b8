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
