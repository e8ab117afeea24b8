# W305. `sendfile` and io_uring found the end before bytes that had been read

## How it showed
An independent check of recorded calls found it. A descriptor gave 8,892 bytes by `read`, and then none at 8,192 by `sendfile`, while the write that added them was waiting for a frozen mount.

## Cause
Linux raises its size when a write returns, and ends those calls there without asking. A read that bypasses the page cache was answered from the file alone.

## Fix
Before such a read shows bytes beyond the size that the kernel surely has, the mount raises that size, as it does before a `stat`. That costs such a read a look at the kernel's size.

That mends it on the reader's own mount. On another mount `sendfile` can still miss those bytes until the write returns (U7), as [W4](W4-unsynced-appends.md) describes.

## Tests
The case `sendfile_finds_the_end_before_bytes_that_its_descriptor_has_given`.
