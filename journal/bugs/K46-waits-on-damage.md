# K46. Calls waited for ever on damage

## How it showed
With a damaged log record, no server would start the shard, and a `mkdir` had not ended after 30 s. And if a page was damaged between the two phases of a rename across shards, the rename and every call that needed its names waited for the repair.

## Cause
A shard that meets damage in its replay stops, so nobody was there to answer. A participant that could not carry out a verdict said nothing, and its intent went on hiding the names.

## Fix
- The server that has claimed the shard last runs a stand-in, from a read lease after it met the damage until it tries again or another server does. That is the shard's core without a log, which behaves as one whose log is refused.
  It cannot know whether a change was made, and says so. The client then withdraws the change as usual, so it is never made for the first time after the repair. Other shards abort the transactions that need it.
- If the claim is what is damaged, no server can claim the shard. The first that would be entitled to, because the shard has no host and its camp prevails, says so in its heartbeats. All name it to clients
  as the shard's claimant, and it runs the stand-in. After a restart of every server none knows the shard's term, so a claimant of term 0 counts whatever term a client knows.
- Such a participant answers `Stuck`. The verdict stands, so the coordinator gives the caller its true result at once, and goes on giving the command. Calls that meet the intent fail with `EIO`.

## Cost
One new message between shards. Calls can go on failing for up to 10 s after the repair, until a server tries the shard again.
Heartbeats have a new field, so the wire's version is 13.

## Tests
`a_stand_in_fails_the_calls_that_need_its_shard_and_says_nothing_of_their_fate` and `a_decided_rename_that_meets_a_damaged_page_is_answered_and_keeps_nobody_waiting` in the shard's `damage.rs`, and the case `calls_wait_for_ever_on_a_damaged_log`.

## Attack
Three servers were killed, a log record was damaged, and they were started again, with and without witnesses. Calls failed after about 5 s, and at once from then on. About 3 s after the repair all worked again,
no failed call had been made after all, and a locked file's buffered writes were saved. A server with a stand-in stops when it is told to.
`a_stuck_rename_outlasts_takeovers_moves_and_its_callers_goodbye` tries 32 combinations of those, and found nothing.

With the claim damaged in the same way, calls at first waited until the repair, since no restarted server knows that it ran the shard. The two cases `calls_wait_on_a_damaged_claim_…` show that.
The last test of `cores/failover/tests/takeovers.rs` shows that nobody stands in for a shard that is running elsewhere.
