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
| `endpoints` | It only grows, until `adopt` empties it. A late create lists an endpoint by which that very write has come, which is true | Unchanged |
| Anchors, pulses, the sweep's mark | They go back a little, and are written again | Unchanged |

## The deletions of `adopt`
`adopt` deleted the records beyond a log's end, the notes of the ends, the anchors and `endpoints`. All those keys are used again. When we had a bucket apply the requests of an adoption a second time, a live record went.
S3 has no conditional delete that radosgw honours for certain, so the rule is now: **`adopt` deletes no key that is used again.**

- Records beyond the end are overwritten with empty ones, and so is the gap before them, whose first position comes last. The log goes on after them, so a late copy of such a write changes nothing. Every release replays an empty record.
- Notes and anchors stay. Those of an earlier generation were void already, and the new generation is now above theirs too. A corrupt one is swapped for a blank.
- `endpoints` is swapped for an empty list. A late copy of that swap can empty a list that has become the same again, until the next server starts.

A checkpoint beyond the stray records would need fewer writes, but `adopt` would have to replay the log.

## Cost
One write for an order that changes nothing. `adopt` writes a record for each position of a gap, and refuses one of over 65,536 as metadata of two times.

## Tests
The cases of P306, and `no_list_of_strikes_comes_back` in `quarantine.rs`.
