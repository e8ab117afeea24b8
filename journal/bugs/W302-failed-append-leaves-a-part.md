# W302. An append that failed left megabytes in the file

## How it showed
Independent tests of files' contents and of volumes both found it. An append of 7 MiB gave `EDQUOT` and had added 3 MiB. So it was with `ENOSPC`.

## Cause
The first piece appended the whole call, 1 MiB at a time, and was answered with the error of a later part.

## Fix
That of [W301](W301-append-made-twice.md), at the same cost. A piece is one change, which is made whole or not at all, so Linux returns a short count.

## Tests
The cases `append_that_meets_the_quota_leaves_a_part` and `append_that_fills_the_store_leaves_a_part`. Our first draft of the second passed on the old code, since a lone writer's appends are buffered.
