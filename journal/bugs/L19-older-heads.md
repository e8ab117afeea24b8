# L19: an older head was believed

## How it showed
The root's head from its format, and a head whose successor's anchor had not been written, were believed, and synced files were gone. So it was with a head that went back together with its anchor, and with a log that lost its last quarter of a second.

## Cause
A head's first write had no anchor, though the root's head is not blank before it. Nothing waited for an anchor, and nobody made up for one that was missed.

## Fix
Every write of a head has an anchor, also that of `format`. Keys stay dirty, and old leaves stay, until the anchor is written. A shard with over half of its limit of dirty keys does not wait for that: at first it did, and in seed 1123 of the simulator a sync then took 4.03 s. A head that is read ahead of its anchor has the anchor written again.
The end of a log is also known from heartbeats (see [L18](L18-takeover-without-anchor.md)).

Two parts are open. A head that goes back together with its anchor could be caught by an anchor in the data store, but then no directory could be read while that store is away. The end of a log that is lost
along with every server that knew of it could be caught if each sync waited for the anchor, but then no small file could be synced while that store is away. Both work today, and are tested.

## Cost
The write-back of a directory takes two writes in a row, where it took one, unless the shard is in a hurry.

## Tests
The cases `older_head_of_the_root` and `head_whose_anchor_was_not_written`, and three stories in `cores/shard/tests/stories/damage.rs`.
`older_head_with_its_anchor` and `log_that_loses_what_its_anchor_has_yet_to_cover` are expected to fail.

## Attack
Each of the three stories fails without its part of the fix. The hurry was a hole: it forgot keys while their anchor was in doubt, for however long, and a checkpoint or a move then took them out of the log too. A head that went back was believed.
Hurried write-back still does not wait, but the checkpoint and the move do, which costs a longer log while an anchor cannot be written (`a_head_that_was_written_in_a_hurry_loses_nothing_by_going_back_before_it_is_anchored`).
