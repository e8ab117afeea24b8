# L68: a backup on top of its store was still served mixed with it in two ways

It is what [L57](L57-backup-on-top.md) had left, and takes a restore that operations.md forbids. We found it by reading, and a tester of the stores showed it.

## How it showed
A backup of a store in one piece was copied over that store, and the servers were started without `adopt`. They served it, and a file that had been renamed since had both names and one link.
So it was with a snapshot of running servers, also after `adopt`, if no shard had been started again between the snapshot and the restore.

## Cause
A backup replaces only the objects that it has, so later heads and later records stay. The anchors and `end/N` go back with it, and replay ends where the later log had been trimmed. It looks only 64 records beyond that.
`adopt` went by the claim's term. That shows nothing without a restart, nor once a server has tried the store and raised it.

## Fix
A server lists the logs as it starts. No append begins before all but the three records ahead of it are stored, so a replay that ends four or more short of a listed record has met a gap that no crash leaves.
The shard is then refused like any whose log is damaged, and says what to do. That holds at every later start, since it rests on records and not on terms. Other shards start as usual.

`adopt` refuses a log with a gap if a checkpoint lies beyond that. A log that has merely lost records has none there, unless one was being written just then. For that case the refusal says which object to delete.

A checkpoint alone would not do for the servers: after a crash within a long group, a sound one can lie well beyond the log's end.

## What is left
RADOS lists only by reading every name in the pool, which can take hours. So a server gives that 2 s, and any other store 30 s, since one log that cannot be listed must not stop every server. It then goes by what it has seen, and logs that.
The later records can be anywhere, so reading single keys cannot find them. To close this, trimming would have to leave marks at places that an older claim can work out, which is a new format.

If shard 0's log is whole and another's is not, a sweep can delete the checkpoint by which `adopt` tells, an hour after servers were started on the mixed store.

## Cost
A server's start lists one or two thousand keys for each shard, and takes up to 2 s longer on a large pool. A takeover costs nothing more. `adopt` lists the store three times, and not twice.

## Tests
The cases `whole_backup_on_top_that_is_started_without_adopt` and `snapshot_of_a_running_server_on_top`. The shard's stories `a_backup_on_top_of_its_store_is_refused_at_every_start_and_by_an_inventory`
and `appends_that_overtook_a_lost_one_are_not_taken_for_stranded_records`. The simulator gives every start of a shard such a listing, so each of its crashes shows that a sound log is not refused.
`restore_on_top_of_newer_metadata` now deletes the later checkpoint, so that `adopt` still has abandoned records to delete.
`a_backup_on_top_of_a_store_that_is_too_large_to_list_is_refused` is expected to fail.

## Attack
No honest start was refused in 31 rounds of killing, freezing and restarting loaded servers on a directory store, 17 with witnesses and 24 on RADOS, nor after a proper restore, and a gap in only one shard's log was refused.

A tester of the operator's tools found a rest. A quiet shard makes its checkpoint at the log's very end, and trims all but the fences. If it is killed before its next record, a quarter of a second later,
no later record is left by which a server or `adopt` could tell. The case `backup_on_top_of_a_log_that_was_just_trimmed_to_its_end` is expected to fail. A shard could keep its last record; we have not tried that.

## Landmarks
The listing and its two timers are gone. Trimming keeps a few records at positions that an older claim can work out (`cores/shard/src/log/landmarks.rs`): the last four, the last multiple of each power of two, and the powers themselves from 1,024 up.
With each stretch of 64 records, replay also reads the next multiple of each power of two. Take the highest bit in which the end of the stretch differs from the last trimmed position. That position with its lower bits cleared is both kept and read.
Every record says how far its writer knew the log to be whole, so a landmark is judged as any record after a gap always was.

Four things were not in the first plan:
- *A fence skips three positions,* and a round one may be among them. The fence is kept, so replay reads the three positions before each round one too.
- *The last record alone is too little.* With four appends in flight it need not know of the three before it, so a backup that ends there would pass.
- *A landmark that is no longer needed may be a fence,* which must never go, and the claim lists only recent fences. So it is read before it is deleted.
- *Without the powers themselves,* replay would have to try every bit up to 40, which is some 140 reads for a young log, and not 20 to 40. At first they stayed from 64 up, and three cases that wait for the start of a log to go never began.

We expected to need a new format. But these are ordinary records behind the checkpoint, which no release replays, so both levels keep them. A log that was trimmed without them replays as before.
The other design was a small marker object for each position. It would keep no old edits in the store, but would add writes that a full store can refuse ahead of the trimming that makes room, and would protect nobody before `baton upgrade`. It was not built.

A sweep now leaves a checkpoint alone while it lies beyond the claim's, so `adopt` can still tell by it.

**Cost.** A shard keeps up to two records for each bit of its position, of at most 4 MiB each and mostly a few hundred bytes. Bytes of small files that have been removed can stay in those. A checkpoint costs about six more reads, and a start 20 to 60, which go along with its first stretch.

**What the listing saw, and landmarks do not.** A backup from before this release, if an earlier release has trimmed the log since then. `adopt`, which a restore needs anyway, still lists.

**Tests.** `a_backup_of_any_age_on_top_of_its_store_is_refused_unless_the_log_is_still_whole`, `trimming_keeps_every_fence_and_few_other_records`, and the two in `landmarks.rs`. `backup_on_top_of_a_log_that_was_just_trimmed_to_its_end` now passes.
Fencing is as it was: a landmark only makes a late append lose, where it would have won a trimmed position. So `testing/model` is unchanged.
