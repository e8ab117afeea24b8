# H3104: one copy that waited for a silent mount stopped every large `cp` of its mount

**Found by** an independent test of striped directories and copies.

## How it showed
A mount froze with a file mapped. Copies into that file waited for its write lease, as they must. The copy of an unrelated file waited as long.

## The cause
A copy took its share of the client's 64 places before it asked for the right to write, and kept it until its commit. So it kept the places through every wait for another client, and through a takeover.

## The rule and the fix
What all files share is held only while the store works. Each block now takes its place in `Uploader::copy_block`, as an upload does, and its patience begins when it has one.
Giving up at once when no place is free would have sent busy mounts down the slow way for no reason.

## Cost
None that we know of. Blocks that are copied and wait for a commit are now bounded only by the gateway's allowance, as uploads are.

## Test
`copy_that_waits_for_a_silent_mount_stops_all_copies` in `testing/cases/copies/rules.py` fails on `48cf456b`. It measures no time: the write lease is longer than the case.
