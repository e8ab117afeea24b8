# H427: a hung disk under `cache_dir` holds reads

## How it showed
An independent test of clients and stores put the cache on a paused mount of a second cluster. A read had no answer after 25 s, though the store was well.

## Cause
By reading: `Fetcher::fetch` waits for `Disk::read` without a limit.

## Fix
The cache is never needed, so a read that it has not answered in 3 s is a miss. The disk is then left alone until it has done all that it was asked. It gets at most 64 threads, or its writes would take all those that a directory store needs.

## Cost
The first reads after a hang wait 3 s. A mount still waits for that disk as it starts.

## Test
The case `cache_directory_that_hangs_holds_reads`.
