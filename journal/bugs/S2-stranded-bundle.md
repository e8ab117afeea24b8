# S2: a read-only credential could strand a subtree for good

## How it showed
A modified client left watermarks with 65,536 stragglers on two shards. Two moves later a subtree was served by nobody, even after the credential was revoked and every server restarted.

## Cause
Every bundle carries every session, and imports added them up without a limit. The export was committed although its bundle was longer than a message between shards may be.

## Fix
- An export is committed only if its sessions, holds and the like encode to 192 MiB or less. A message between shards may be 4 GiB, which leaves room for keys and capabilities.
- Stragglers have a budget of their own, which is divided among the shards, since any one may come to have them all. A watermark that does not fit is cut short. Its client's records then pile up, and at their limit its changes wait and do not fail.
- A shard takes no offer that would bring it past twice its limit of sessions and records. What imports add to a credential takes no share from another.
- A session counts against its first credential from its first record on. Before, it could be charged to none, or to another than the one whose room was asked about.
- Shards forget the sessions of a revoked credential. [H41](H41-revoked-sessions-stop-moves.md) tells of those that they did not.

## Cost
An offer and a commit each pass over all sessions once more. A thief that fills its share on several shards can still stop moves between them until it is revoked.

## Tests
`long_watermarks_leave_a_bundle_small_and_go_with_their_credential`, `a_client_whose_watermark_has_no_room_waits_and_is_not_refused` and `a_session_is_held_to_the_share_of_its_first_credential` in the shard's stories;
`the_watermarks_that_a_reader_leaves_behind_cannot_strand_a_move` in `--test trust`; and the case `move_after_long_watermarks`.
