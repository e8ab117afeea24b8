# W121. The library's `stat` showed a size that could go backward

## How it showed
A tester of the clients found it. A program on the client library wrote 100 bytes, saw that size, and was paused. A later `stat` on a mount gave size 0 and an older mtime.

## Cause
The fix of W5 was made in the mount. The library still laid buffered writes over the attributes that it showed, without committing them.

## Fix
`Paths::stat`, `Paths::lstat` and `File::attr` commit the writes that they show, as a mount does (`Client::committed`).
`Client::stat` and `Client::getattr` are what a mount builds on, and still show buffered writes as they are.

## Cost
Such a call waits for a flush if its client has buffered writes to the file.

## Tests
`a_stat_commits_the_writes_that_it_shows` in `testing/cluster/tests/library.rs`.
`a_size_that_the_low_level_stat_has_shown_does_not_go_back` in the simulator's `expiry.rs` is expected to fail.

## Attack
The change was only read, and no program was run against it.
