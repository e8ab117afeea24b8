# H93: a change fails after an outage of half an hour

This is open.

## How it showed
A tester of the shards found it. All servers were paused for 30.5 minutes. The waiting `mkdir`, create, `unlink`, `rename` and `ftruncate` then gave `EIO`, and none was made. Reads, writes, syncs and locks succeeded. D17 allows no such error.

## Cause
A shard remembers for an hour of service which changes it has made. So it refuses one that was first sent over half an hour ago and that it does not know, lest it make that twice. The age is the client's, and includes the outage.

## Fix
None has been tried. A client cannot tell an outage from being cut off, so the shard would have to know for how long every owner of the file has served since then. That takes a change of the stored format. The error is honest.

The age already runs only from the first sending, so this concerns changes that were sent before the client noticed the outage. We weighed three ways that need no new format, and each can make a change twice.
- *Accept it if the shard still knows the session.* The session may have been forgotten, and made anew by a later change.
- *Let the client count the age in the shard's own time of service.* The change may have moved with its directory to a shard that served and forgot it, and have moved back.
- *Subtract the outage that this process has seen.* A successor has seen none, and the request's true age may be half an hour more than it says.

## Test
`a_create_outlasts_an_outage_of_over_half_an_hour`, in the simulator's `takeovers.rs`, is expected to fail.
