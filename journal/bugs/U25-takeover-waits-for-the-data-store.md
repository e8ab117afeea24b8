# U25: a takeover waits for the data store, so calls that need no data wait too

**Open.** A reading of our documents found it in `docs/limits.md`.

## Cause
A successor reads its anchor before it claims, and the anchor is kept with the blocks.

## What has been tried
Two forms of a start without the anchor were built, and both were removed because they served a log that had lost its end: see [L18](L18-takeover-without-anchor.md). We built no third.

## Why no fix keeps that promise
Take two histories in which a host dies while the data store is silent. In one, its log ends where its last heartbeat said. In the other it confirmed more, its anchor says so, and the metadata's store has gone back.
All that a successor can read or hear is the same in both. If it serves in the first, it serves in the second, without confirmed changes. A wait is the lesser harm.

The servers' notes do not change that. A successor's note has only what heartbeats have told it, and the anchor is now also how a server that knows better [stops the others](L711-server-that-knew-better.md).

## Test
`a_takeover_needs_no_data_store`, in the simulator, is expected to fail.

## With keepers
Keepers vouch for the store, so we looked again at a start without the anchor, where a member of the open segment has not restarted.
Keepers know nothing of the answers that were given while most of them were away, and only the anchor notices if the metadata's store then loses those. So that start would still trade a wait for a log without its end, and we did not build it.
The wait takes two faults at once, and the bound counts the time in which a store is unreachable.
