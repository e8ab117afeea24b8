# P306: a late write undid a confirmed order

## How it showed
An independent test of the stores had a proxy hold a swap of the superblock back, and deliver it after a later `baton witnesses off`. Witnesses were on again.

## Cause
On S3 a version is a hash of the contents, so an object that returns to an earlier state lets in every swap that was meant for it. That order has gone with the witnesses. We went through all other writes of the servers' own objects:

| Object | What a late write could do | Now |
|---|---|---|
| `roster` | It has a revision. But an order that changed nothing was confirmed without a write, and a contrary one that had failed could land after it, on any store | Every order raises the revision |
| `authority`, `data/owner`, `superblock` | `adopt` wrote them without a condition, so a late copy undid a revocation, an upgrade or a second adoption | `objects::replace` swaps them |
| `quarantine/N` | `--clear` deleted it, which let in a late create, and a list could recur | It is never deleted, and each list has one expired strike with a random number, which earlier releases ignore |
| `endpoints` | It only grows, until `adopt` deletes it. A late create lists an endpoint by which that very write has come, which is true | Unchanged |
| Anchors, pulses, the sweep's mark | They go back a little, and are written again | Unchanged |

## Not mended
`adopt` also deletes records beyond a log's end. A copy of such a DELETE that a proxy holds until servers have started, and the log has grown to that position, would remove a live record. S3 has no conditional delete that radosgw honours for certain. We have not tried to show it.

## Cost
One write for an order that changes nothing.

## Tests
The two cases of P306, and `no_list_of_strikes_comes_back` in `quarantine.rs`.
