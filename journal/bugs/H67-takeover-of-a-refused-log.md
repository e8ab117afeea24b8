# H67: reads fail if a shard is taken over while its log is refused

## How it showed
In the simulator's seed 7118130, the store refused one shard's log and was slow besides. Another server took the shard over, and a lookup there gave `EIO`. By D31, reads go on.

## Cause
A successor serves only after its fence is in the log, and the store refuses that too. Its claim has ended the old owner, which had gone on reading from the stored state.

## What is left
Without the fence, an append of the old owner may still land, and its witnesses' edits are not in the log. So a successor cannot know that what it would show is the latest, and the error is honest.
It might be avoided where the old owner is alive, by leaving it the shard when its appends time out after a refusal. That has not been tried.

## Test
`reads_go_on_if_a_shard_is_taken_over_while_its_log_is_refused`, in the simulator's `takeovers.rs`, is expected to fail.
