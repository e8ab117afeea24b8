# L3503: a stand-in refused healthy mounts, and then expired them

Found by an independent test of the system's limits.

## How it showed
Each server had 262 links of the 380 that `--memory 384MiB` allowed. One died, and its stand-in refused 140 clients for as long as the others stayed.
A write lease later it ended their holds, and a task on a real mount lost its lines and got `EIO`.

## Cause
Seats went to whoever came first and were never taken back. The shard heard nothing of a refusal, so to it a refused client looked like a dead one.

## The rule
Time in which the server itself keeps a client from renewing does not count against that client's claims, and a client with claims gets in.

## Fix
- A refused call reaches the shard as `Input::KeptOut`. It counts as a renewal of that session's holds, as a word that keeps its readers waiting, and as an answer to a reminder to flush.
- While anybody is refused, removed files do not age, since a refused reader cannot take the hold that guards its open file. That ends at half of the limit on such files.
- The last seats are only for sessions that have holds in the shard that they ask for.
- Seats are taken back from a credential that is over its share: from idle links for anybody, from links without claims for a caller that has some, and in turns of 8 s if all have claims. Links for blocks follow the same rule, at gateways too.
- A gateway's own limit of 16,384 links for a credential is gone. It knew nothing of the reserve, and seats bound the same thing.

## Options
- *Stop every hold's clock while the server refuses anybody,* as the report proposed. A lasting crowd would then keep a dead client's locks for ever. A refused call has passed the handshake and shown its session's secret, so it tells exactly who is alive.
- *A reserve alone.* All of a dead server's clients can have claims, so no fixed reserve is enough.
- *Let the client say that it has claims.* The shard knows, and its word also serves mounts of release 0.3.0.

## Cost
A lone credential gets 70% of the seats without claims, where it got 75%, and 87% with them. A client whose link gives way loses its cache of that shard.
The server copies the set of sessions with holds five times a second.

## Tests
`stand_in_without_a_free_seat`, which also wants a dead mount's lock to pass on while the crowd stays; the tests of `process/seats.rs`; and `a_writer_that_is_kept_out_keeps_its_hold_until_it_stops_calling`.
