# L18: a takeover without the anchor served a log that had lost its end

## How it showed
The store came back from an outage without the end of a log, and its data half came back later. A file that had been synced three seconds before was gone, and `fsck` exited with 0.

## Cause
A successor waited a quarter of a read lease for the anchor, took it for missing, and later overwrote it.

## Fix
Heartbeats carry each shard's durable position, and a replay must reach the highest that its server has heard. A successor that has heard none waits for the anchor.
One that begins without the anchor goes on reading it, and until then neither writes it nor gives up a block. If the anchor is then ahead of where the replay ended, the shard sets it beyond any log and stops, so that no successor serves the log either.

## Cost
Heartbeats and anchors have one more field each. If a server fails while the data store is away, all calls on its shard wait until that is back.

## What is left
At first a successor did without the anchor after a quarter of a read lease of silence. It then missed what was newer than the last heartbeat, if `end/N` had gone back too (see [L19](L19-older-heads.md)). Now it waits for a store that is away.
It still does without the anchor if the data store *refuses* to give it. All that it can read is then the same as after an ordinary crash, in which D15 and D29 demand that it serves, as `a_data_store_that_refuses_does_not_block_a_takeover` does.
So no fix is left that keeps those promises. The shard deletes no block meanwhile, and stops once it can read the anchor.

## Tests
The case `takeover_while_the_data_store_is_away`, and the stories `a_takeover_without_the_data_store_refuses_a_log_that_has_lost_its_end` and `a_lost_end_that_only_the_anchor_knows_of_is_not_served_while_the_data_store_is_away`.

## Attack
The story fails without the heartbeat's position, and without the late comparison. If the successor died before it could compare, the next one found the log past the anchor, and the loss was never noticed.
The state now keeps the last 64 fences, and an anchor is compared with every one of a later term (`a_lost_end_is_noticed_although_the_successor_that_grew_over_it_has_died`).
What is left is shown by `a_lost_end_that_only_the_anchor_knows_of_is_not_served_while_the_data_store_refuses`, which is expected to fail.
The wait for the data store let one server that had lost it [hold a shard up](H60-successor-without-the-data-store.md), which is mended.

## No start without the anchor
"No fix is left" above held only because of two promises, and a wait is better than a log without its end. So D15 and D29 now allow a successor to wait for its anchor, and all that did without it is deleted:
the quarter of a read lease, the late comparison, the anchor that was set beyond any log, and the hold on garbage. An anchor that an earlier release has set so is still obeyed, and so is the comparison with earlier fences.

If a server fails while the data store refuses, calls on its shard now fail with `EIO` after half a read lease, as they do when the metadata is refused, and work again once the anchor can be read. If the data store is away they wait, as before.

`a_lost_end_that_only_the_anchor_knows_of_is_not_served_while_the_data_store_refuses` now passes. The story that demanded a takeover became `a_data_store_that_refuses_fails_calls_on_a_shard_that_has_yet_to_be_taken_over`.
