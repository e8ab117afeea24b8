# P650: after `adopt --accept-incomplete`, `snapshot create` failed

**Found by** an independent test of the operator's tools.

**How it shows.** The log of a volume's shard had lost its last 60 snapshots, and another shard's had not. The next `create` failed with all servers up, and blamed an absent one.

**Cause.** The catalog drew eras that the other shard had passed, and that shard failed each such attempt. Each failure drew only one more, after a rest.

**Fix.** A shard's failure names the last era that it has passed, and the leader draws its next beyond that. We first thought that this took a change of the wire, but the answer has always had an era, and an older leader ignores one that is not its attempt's.
A stride that doubles with each failure would need no word from the shard, but a long outage would use the eras up.

**Cost.** One failed attempt, after such an adoption. A leader of an earlier build waits that attempt out.

**Test.** `snapshot_after_a_log_has_lost_many`.
