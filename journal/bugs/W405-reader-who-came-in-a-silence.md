# W405. A writer that had been silent did not hear of a new reader

## How it showed
An independent test of the core found it. A file was opened while its writer's mount was paused. A write that returned after the pause was missed for 1.5 s by `sendfile`, and by a mapping.

## Cause
A writer hears of a reader with the request to flush, and a reader passes a silent writer without any.

## Fix
After any gap in the lease of its hold's sponsor, a writer takes the file to be watched, until the answer to a later flush says that it is not.
The shard could have sent `Watched` when the reader passed, but a broken link, a move or a takeover would lose that.

After such a gap, writes cost a round trip or a commit until the next flush is answered.

## Tests
The case `writer_that_was_silent_never_hears_of_a_new_reader`.
