# L19: an older head was believed

## How it showed
The root's head from its format, and a head whose successor's anchor had not been written, were believed, and synced files were gone. So it was with a head that went back together with its anchor, and with a log that lost its last quarter of a second.

## Cause
A head's first write had no anchor, though the root's head is not blank before it. Nothing waited for an anchor, and nobody made up for one that was missed.

## Fix
Every write of a head has an anchor, also that of `format`. Keys stay dirty, and old leaves stay, until the anchor is written. A shard with over half of its limit of dirty keys does not wait for that: at first it did, and in seed 1123 of the simulator a sync then took 4.03 s. A head that is read ahead of its anchor has the anchor written again.
The end of a log is also known from heartbeats (see [L18](L18-takeover-without-anchor.md)).

A log that lost its last quarter of a second along with every server was believed too. Now the shard notes the log's end in `end/N` after each append with edits, and confirms no change and no sync before that.
The note is kept with the metadata. Waiting for the anchor in the data store would stop every change while that store is away, which works today, and is tested.
At first an append counted only once its end was noted. That doubled each step of a transaction, and three stories of `turns.rs` broke their bounds, so now only the replies wait.
Such a reply could then follow the news of a move, and grant what the importer had revoked already, so a move now takes those grants out (`a_reply_that_a_move_has_overtaken_grants_nothing_of_its_region`).
The slower replies also showed that a change which needed a file's backlog failed if any page of the file was known to be damaged. It now fails only if the backlog's next step needs that page.

A head that went back together with its anchor was believed too, and any further object with its count could go back as well. Now the count is also where the log vouches for it.
When a head's keys stop being dirty, its count enters the state, so every checkpoint and every bundle has either the keys or the count. Beyond 16,384 counts, some are logged into the `Child` keys of their birthplaces.
A head without a count in the state is compared with that key, whose own head is checked in the same way. A directory that moves away from its birthplace takes its count along. Deleting the anchor still makes do with an older head.

`end/N` is now swapped, so that a deposed owner's late write cannot lower it.

## What cannot be fixed
A log that goes back together with `end/N`, before its anchor has covered the lost records, leaves the store as a crash just before those records would have left it. A server that starts must serve that store, and keeps nothing elsewhere.
A surviving server knows from heartbeats, and refuses. A mount knows, and fails its own calls, but no shard can stop on a client's word.

A third note would only be a third object that can go back. It would help where the data store is another store and keeps it, so we tried confirming no change before the anchor covers it.
Then nothing can be truncated, removed or locked while the data store refuses, which breaks D29, and twelve stories of `kept.rs` failed. No fix is left to try.

## Cost
The write-back of a directory takes two writes in a row, where it took one, unless the shard is in a hurry. So does every change that is not answered early, and it may first wait for a note that is under way.
A checkpoint grows by about ten bytes for each count. In a shard with more directories than counts, a write-back can cause one of the parent, and a cold head needs its parent's page, so it gives `EIO` while that is damaged.
A takeover from a live owner takes two more reads of `end/N`. The store's format is 12.
In a directory store the swaps at first made all shards take turns at the lock of `_staging`, and at the one that Linux takes for a rename between folders, behind the deletions of leaves and checkpoints.
Now an end's claim lies beside it, and what is never swapped is deleted without one (`neither_the_end_of_a_log_nor_its_trimming_goes_through_the_staging_folder`). On a starved machine, twelve busy shards then filled and emptied a store in a sixth less time.

## Tests
The cases `older_head_of_the_root` and `head_whose_anchor_was_not_written`, and three stories in `cores/shard/tests/stories/damage.rs`.
For the end there are the case `log_that_loses_what_its_anchor_has_yet_to_cover`, and the stories `a_log_that_loses_a_change_just_after_it_was_confirmed_is_refused` and `while_the_end_cannot_be_noted_no_change_is_confirmed_and_no_writer_expires`.
For a head with its anchor there are the case `older_head_with_its_anchor`, the story `a_head_that_goes_back_with_its_anchor_is_an_error_wherever_its_count_is`, and the repairs in `procedures.rs`.
`a_late_write_of_a_deposed_owner_does_not_lower_the_end` shows the swap. `a_log_that_goes_back_with_its_end_before_its_anchor_is_written_is_refused` is expected to fail.

## Attack
Each of the three stories fails without its part of the fix. The hurry was a hole: it forgot keys while their anchor was in doubt, for however long, and a checkpoint or a move then took them out of the log too. A head that went back was believed.
Hurried write-back still does not wait, but the checkpoint and the move do, which costs a longer log while an anchor cannot be written (`a_head_that_was_written_in_a_hurry_loses_nothing_by_going_back_before_it_is_anchored`).

Waiting for the end made [honest writers pass for late](L6-evicted-writers.md) on a slow store, which is mended.

20,000 directories, which is more than the state has counts for, were made, restarted, checked, moved in part, restarted and removed. No sound head was refused, and none was left behind.
Forty seeds of the simulator also passed with room for only one count. With `--damage` it then shows the cost above: a sound head gives `EIO` while its birthplace is damaged.

The tests in which processes race, freeze and lose power in a swap now also swap an `end/N`, whose claims lie elsewhere.

## A second look at what cannot be fixed
We asked again who outlives the servers, and knows more than the store.

- *A mount* that has seen the lost change is turned away, fails all calls, and reports that to `status`. There was a hole: after 64 starts of the shard its past was too old to compare, and it was then believed to fit.
  The state now keeps 4,096 fences, and a client from before those is turned away too (`a_client_that_has_seen_more_is_turned_away_however_often_the_shard_has_started_since`). That costs about 16 bytes of a checkpoint for each start.
- *A witness* is a server, and has heard the same heartbeats as its successor.
- *Signed replies* would let a shard stop on a mount's word. But it must serve when no mount comes, so the past would still be served whenever the mounts that knew have died or are late. And nothing is won back: the store has lost the records either way. Not built.

So the rest stands. Take a history in which every server and every mount that saw a change dies, and the store then drops that change together with `end/N`, before the anchor covers it. Take another in which they die just before the change.
The store has the same bytes in both, as the story asserts, and every process that is left has the same memory. In the second the shard must serve (D54), so it does in the first. Only a store that breaks its own promise of durability brings the first about.

## The exact conditions in release 0.2.0
- **The last quarter of a second of a log** is not yet covered by its anchor, nor is anything written while the data store takes no writes. If that part is lost, `end/N` tells.
  But if a copy that recent is put back in the log's very place, `end/N` and all, only a server or a mount that has seen the shard get further notices (L19).
  A move, and another shard's part of a rename, do not wait for that shard's `end/N`, which follows one write later.

## A note on the server's disk
The proof above assumed a server that remembers nothing. Now it [remembers](U3-store-that-went-back.md), and one that has lost its disk waits for another, or for the operator. The proof holds only for servers whose disks have all gone back with the store.

## A missing object is no consent
Deleting `anchor/ID` was how an operator made do with an older head. So a store that lost that object, and had an older head, lost a synced file in silence. An independent test of the tools showed it, and proposed what follows.

A head is now always compared with the count that the log vouches for. Making do is `baton accept-older dir/ID`. The shard reads the head afresh, writes it again with a count that passes and the mark `may_have_gone_back`, logs that count, and only then believes it.
We first meant to log the consent in a new edit and table. Writing the head again needs neither, so it works at every level, and the consent covers exactly the version that was read.

With that, the object beside each head is no longer read at any level, and is not written from level 16 on. Keys no longer stay dirty for it, and no checkpoint or move waits for it. A write-back takes one write less, and a missing head one read less.

**Was it sound to drop it?** Not as it stood. A successor has the count of its checkpoint, and all later keys dirty, so it rightly believes a head that has gone back no further, and writes on top of it. If the displaced head then comes back, its count may be the higher, although it lacks the successor's keys.
The object beside the head had refused the first step, unless it went back too. Now counts leap by 65,536 with each epoch, which is more than a head is written between two checkpoints. So the successor's count is the higher. That costs about two bytes for each count.

What is weaker: in a shard with over 16,384 directories, an accepted head may have forgotten the counts of the directories that were made in it. If one of those has gone back too, that goes unnoticed.

The case is `older_head_with_nothing_beside_it`. The stories are `an_older_head_is_believed_only_once_an_operator_has_accepted_it` and `a_successor_builds_on_a_head_that_its_log_makes_up_for_and_refuses_the_one_that_it_has_displaced`.
The tests of the wait for that object went with it.
