# W121. The library's `stat` showed a size that could go backward

## How it showed
A tester of the clients found it. A program on the client library wrote 100 bytes, saw that size, and was paused. A later `stat` on a mount gave size 0 and an older mtime.

## Cause
The fix of W5 was made in the mount. The library still laid buffered writes over the attributes that it showed, without committing them.

## Fix
`Paths::stat`, `Paths::lstat` and `File::attr` commit the writes that they show, as a mount does (`Client::committed`).
At first `Client::stat` and `Client::getattr` were left as they were, since a mount builds on them. Now the commit is in those, for every client that has no upper cache.
The library's own checks use `peek`, which commits nothing, and `cached_attr` is hidden from the documentation. What `setattr` returns is the client's own view, or no attribute could be buffered.

## Cost
Such a call waits for a flush if its client has buffered writes to the file.

## Tests
`a_stat_commits_the_writes_that_it_shows` in `testing/cluster/tests/library/main.rs`.
`a_size_that_the_low_level_stat_has_shown_does_not_go_back` in the simulator's `expiry.rs`.

## Attack
The change was only read, and no program was run against it.
