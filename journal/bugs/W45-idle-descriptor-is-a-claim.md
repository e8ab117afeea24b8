# W45: a descriptor that had never written made its mount expire

## How it showed
A file was open for writing twice. One descriptor wrote, synced and was closed. After a pause, a write through the other failed with `EIO`.

## Cause
[W20's fix](W20-no-claim.md) remembered a write for the file, until its last writer had gone.

## Fix
Each handle remembers whether it has written. The claim ends when the last of those is closed, unless the kernel has pages that may have been stored into.

## Cost
None.

## Tests
The case `descriptor_that_never_wrote_makes_its_mount_expire`.
