# H67: reads fail if a shard is taken over while its log is refused

## How it showed
In the simulator's seed 7118130, the store refused one shard's log and was slow besides. Another server took the shard over, and a lookup there gave `EIO`. By D31, reads go on.

## Cause
A successor serves only after its fence is in the log, and the store refuses that too. Its claim has ended the old owner, which had gone on reading from the stored state.

## What is left
Without the fence, an append of the old owner may still land, and its witnesses' edits are not in the log. So a successor cannot know that what it would show is the latest, and the error is honest.
That remains where the old owner is dead, or has written nothing at all for 5 s.

## Fix
A live host whose log has been refused since it last served keeps its shard while its other writes are merely slow. It loses it at once if other servers show that they can write that log ([H9](H9-server-that-cannot-work.md)).
A probe of the log before each takeover would also have done, but costs every takeover a write, and is a second mechanism beside that one.

## Tests
`a_live_host_whose_log_is_refused_keeps_its_shard_and_its_readers_while_its_writes_are_slow`, in the simulator's `refusals.rs`. With a dead owner, `reads_go_on_if_a_shard_is_taken_over_while_its_log_is_refused`, in the simulator's `takeovers.rs`, is expected to fail.
