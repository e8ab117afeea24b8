# L309: short appends made a mount forget a lost write

## How it showed
An independent test of file data expired a mount with an append in its buffer, rewrote the file's header, and appended three short records. `fsync` and `rename` then succeeded, though the file lacked the lost record.

## Cause
The rule is that only a write whose caller chose the offset mends a loss. An append lands just where a lost end would have been, but its program does not mean to replace anything.
To save a look at the caller, the mount makes a short write at the cached end without finding out whether it is an append, since both land in the same place. `File::write_in` then counted it as mending.

Reading for other ways to break the rule found one: a write by io_uring whose flags cannot be seen, at an offset that is right either way, was made as a plain write and mended too.

## Fix
In a file that lacks a lost write, an append and a write at the end are not the same, so `File::ends_at` no longer says so, and the caller is asked. `write_in` mends nothing. A write that may be an append is a `Write::MaybeAppend`, which mends nothing either.

Only dropping the mending from `write_in` would have been wrong: a program that writes the lost bytes again with a short `pwrite` would never get its sync.

## Cost
A lost end that is written again by io_uring is not mended, and needs a truncate, a plain write or an acknowledgement. Files without a loss pay nothing.

## Tests
The cases of L309 in `testing/cases/mounts/mending.py`.
