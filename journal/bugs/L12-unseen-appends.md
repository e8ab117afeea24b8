# L12. `RWF_APPEND` overwrote synced appends

## How it showed
By io_uring, or in a pid namespace, such writes replaced over 180 of 200 records that another mount had appended and synced.

## Cause
The request is that of a plain write at the kernel's size, and flags that the mount could not see were taken to be absent. A sole writer did not look at all, though another mount could append before its write was made.

## Fix
A write that may be either is made under the right to buffer. It fails with `EINTR` if it would replace bytes, and the kernel is first given the true size, so that the next try is in no doubt.
A sole writer's write at the end is made only within the tenure in which it found that end.

## Cost
A plain write by such a caller can fail with `EINTR`, if it replaces bytes that another mount has just added at that very offset. Such callers on two mounts that lengthen one file pass the right to buffer back and forth.
The independent check met that once in 123,620 calls, and now makes such a write again, as it does such an `ftruncate`. An unseen append that meets a hole still lands in it.

## Tests
The cases `append_by_io_uring_overwrites_synced_appends` and `append_in_a_container_overwrites_synced_appends`.
