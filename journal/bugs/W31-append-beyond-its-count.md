# W31. An append wrote more than its call returned

This is what was left of [L3](L3-write-beyond-its-end.md), on every kernel.

## How it showed
Under a limit on the size of files, an append of 5,000 bytes returned 900, and the file had all 5,000. One whose buffer ran into a protected page returned the bytes before that, and the file had that page too.

## Cause
An append that comes in pieces is made whole at the first, from the caller's memory. The mount took the call's length for what Linux would send, and `/proc` lets it read pages that the caller may not.

## Fix
Such an append is joined only if it stays within the caller's `RLIMIT_FSIZE` and the caller may read all of it. Otherwise it is made piece by piece, and keeps other mounts out as a [long one](W11-torn-appends.md) does.

## Cost
An append that is joined reads two more of its caller's files in `/proc`.

## Tests
The case `append_that_linux_cuts_short_writes_no_more`.

## Attack
Appends from a mapping that reaches beyond its file, from a buffer with a guard page, and by a `writev` that meets a protected page each wrote just what they returned.
