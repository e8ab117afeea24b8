# H221: a move that a snapshot held back stopped write-back

A region whose dirty keys are being sent ahead is not written back. That normally ends with the commit, a few appends later. But a snapshot puts the commit off for as long as it waits for a silent writer,
and the precopy stayed until the offer lapsed. If the region's keys filled the shard's limit meanwhile, every change waited, for 1.2 s in the simulator's seed 311.

We could have dropped the precopy whenever a move is held back. With a snapshot every minute, large moves would then begin again for nothing, or put all their keys into the bundle.
So it is dropped only once write-back is in a hurry. The story is `h221_write_back_goes_on_in_a_region_whose_move_a_snapshot_holds_back`.
