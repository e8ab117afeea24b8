# H301: one server that kept crashing stopped its shard for good

## How it showed
An independent check of calls under faults killed a server each second, and started it again at once. No sync on its shard returned, and `status` showed no problem.

## Cause
A server whose name was in its shard's claim took it at once, and the others gave each new term time to be heard from. So it always won, and always died within the read lease that a successor waits out.

## Fix
No server gets a shard ahead of one that has shown that it lasts.
- One that has just started leaves its own shard to each older server for a turn, and for one turn to all that it does not hear.
- One that has just started or woken, or does not run its own shard, comes last in every queue. It used to come first, as the least loaded.
- A further term of the same server gets no new time to be heard from.
- No host resigns for a server that is new, or that has twice been lost within 6 s of its return, until it has stayed for 6 s.

Each server raises the problem `no_progress` for a shard that has had no host able to commit for two read leases and 4 s.

## Options
The report proposed to count a server's short terms. It has no memory of its own, so that would have changed the claim's format, and it would still have been first for other servers' shards.

## Cost
A server that starts while another is silent claims its shard 0.3 s later. A shard goes home no sooner than 1.6 s after its server's start, where it was 1 s, and 6 s if that has been flapping.

## Tests
The simulator's `minorities.rs` keeps one server of three, or two of five, crashing, freezing or cut off in six rhythms, and demands an end of every call while that lasts. Both stories of crashes that have the store fail without the fix; the other four passed before.
Also `a_server_that_flaps_gets_its_shard_back_only_once_it_has_stopped` in the failover core, and the cases of H301. Our first form of the case passed without the fix, since the others noticed a death before the server was back.
