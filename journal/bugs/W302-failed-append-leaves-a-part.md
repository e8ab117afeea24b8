# W302. An append that failed left megabytes in the file

## How it showed
Independent tests of files' contents and of volumes both found it. An append of 7 MiB gave `EDQUOT` and had added 3 MiB. So it was with `ENOSPC`.

## Cause
The first piece appended the whole call, 1 MiB at a time, and was answered with the error of a later part.

## Fix
The mount notes how much has landed, and why no more has. It answers the pieces up to there, and fails the next or gives it a short count. So the call returns what the file has gained. It costs nothing.

## Tests
The cases `append_that_meets_the_quota_leaves_a_part` and `append_that_fills_the_store_leaves_a_part`. Our first draft of the second passed on the old code, since a lone writer's appends are buffered.
