# P650: after `adopt --accept-incomplete`, `snapshot create` fails (open)

**Found by** an independent test of the operator's tools.

**How it shows.** The log of a volume's shard had lost its last 60 snapshots, and another shard's had not. The next `create` failed with all servers up, and blamed an absent one.

**Cause, from reading.** The catalog draws eras that the other shard has passed, and that shard fails each such attempt. Each failure draws only one more, after a rest.

**Why it is open.** No fix has been tried. A shard's refusal does not tell its era, which takes a change of the wire.

**Test.** `snapshot_after_a_log_has_lost_many`, which is expected to fail.
