# H427: a hung disk under `cache_dir` holds reads

## How it showed
An independent test of clients and stores put the cache on a paused mount of a second cluster. A read had no answer after 25 s, though the store was well.

## Cause
By reading: `Fetcher::fetch` waits for `Disk::read` without a limit.

## What is left
All of it. No fix has been tried. The case `cache_directory_that_hangs_holds_reads` is expected to fail.
