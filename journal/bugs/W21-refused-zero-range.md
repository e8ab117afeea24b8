# W21. A refused `FALLOC_FL_ZERO_RANGE` had zeroed the file

## How it showed
`fallocate` with `FALLOC_FL_ZERO_RANGE` and an end beyond 2^60 failed with `EFBIG`, and the file held only zeros afterwards.

## Cause
The mount punches the hole and then lengthens the file. Only the second step checked the end.

## Fix
The end is checked before either step.

## Cost
None.

## Tests
The case `refused_zero_range_has_zeroed_the_file`.

## Attack
A `fallocate`, a truncate, a write and a copy that reached beyond 2^60 were each refused, and left the bytes, the size and the mtime as they were.
