# Two logs behind one shard

## The problem
The prototype of [the keepers](keepers.md) hid them behind `Store`, as a wrapper that parsed keys and held some writes back. That had two faults.
The simulator has a store of its own, so it would never have run our first replication protocol. And a wrapper sees only writes: it could not hold back a bundle, a vote or a reply, and the prototype's moves were too fast for that reason.

## Where the seam is
| Option | Verdict |
|---|---|
| One trait for both logs (`cores/log`) | Written first, and the replicated log implements it. The log of objects does not fit. Its notes are read before the claim, its replay needs each record's header, its note of the end counts edits, and the claim stores what it has left to trim. The trait would have had eight more methods, which the replicated log would ignore |
| An enum in the shard (`log/backend.rs`) | Chosen. Keys, the pipeline, the end, landmarks and trimming went to `log/objects`. Group commit, the lease, checkpoints and the takeover are shared |

The move left the simulator's digest as it was: `7356d7cf460c7553` for 150 seeds, and `6992a4d07e003610` for 50 with `--unpacks`.

## Which edits count as stored
Some twenty places compared an edit with `log.durable`. With keepers there are two such marks.

| Option | Verdict |
|---|---|
| `durable` means committed, and each writer to the store waits for a new mark | A place that is forgotten lets the store overtake its own log, and nothing shows until a restore |
| `durable` goes on meaning "in the store", and replies get a new mark | Chosen. A place that is forgotten waits up to 100 ms too long. `await_durable` also hurries the drain |

Three places were still wrong at first.

- **A sweep deletes by a reply.** `FindGarbage` was answered once a truncate was committed, so a block could go while the store's log still used it. Found by reading. That reply waits for the drain.
- **A lifted quota was confirmed before it was in force,** because the table of volumes was published only once durable. Found by seed 16 of the first 200. The table is published at the commit.
- **A move could stop between the two marks.** With its export committed and the drain refused, the exporter no longer owned the region, and the importer had not heard of it. Reads and renames there waited for as long as the refusal lasted, where they should be answered or fail.
  1,200 random seeds had not shown it. Running all of the simulator's stories with three keepers did. So no client is shown a step of a move or a transaction before it is drained, and the state before that step can still be served.
  The price is that all replies of a shard wait for one drain at each such step, as they did for one append before.

A store that refuses drains was at first believed only once the owner was a whole read lease ahead. The other servers then took the shard from an owner that could still answer reads, in one story. It is believed after half a lease, as a refused append is.

## How a log goes over to keepers
| Option | Verdict |
|---|---|
| The index says where it begins, and nothing else does | Wrong. A candidate that sleeps after its fence can found the index behind a later owner's objects |
| A new edit | Works, but needs a variant and a field of the checkpoint |
| Positions that jump to 2^48 | Works, but every difference of positions would need care |
| Restart each shard at the upgrade | Costs a pause, and needs the failover monitor to know of levels |
| The first record sealed with level 17 is the last object | Chosen. It needs no new stored type. A claim shows that it starts beyond the objects, because it trims less than its checkpoint covers |

A successor reads the claim again before it opens the index after such a record, since it may have found the record where a later owner had trimmed.
The index must begin exactly there. Otherwise a store that had lost the last object would get a fence in its place, and replay would skip three records.

## A backup that is copied over its store
The index and the claim go back, and later heads stay, so a file can have two names. A log of objects leaves records that show this to `adopt`. A replicated log leaves a run of a later swap, or a checkpoint beyond the index.
A quiet one left neither, since its index held a minute of records. Its tail is therefore moved into a run after 4 s, well before any page is written.

`adopt --accept-incomplete` at first kept an index that named a lost run, and wrote none where that was lost, so the shard could never start again (H1408). It cuts the index at the first lost run, or writes an empty one.

## Revocations
Keepers note how many credentials have been revoked.

| Option | Verdict |
|---|---|
| A server waits at its start until the keepers have vouched | After a power cut with one keeper away, no server would answer, so `status` could not say why |
| A server starts, and ends if the keepers object | Admits a revoked credential for as long as they are away |
| It starts, and an issued credential can only ask for the status until they have vouched | Chosen. The price: a server or gateway that restarts while most keepers are away serves no client that has a credential |

`baton credential revoke` has the keepers note it. If they are away it revokes all the same, and says that an older copy of the store would undo it.
A copy from before level 17 names no keepers, so none would be asked. Each server therefore leaves one note that the file system has had keepers, and refuses it at a lower level. A machine without that note is as safe as at level 16.
The roster is not vouched for. Each index names the keepers that vouch for it, so an older roster cannot bring an older set back.

## What the simulator has shown
`--keepers` adds kills, freezes, cuts, stalled disks and power cuts of everything to the other modes, and one bad disk or two lost ones in a run. A sixth of the runs end by giving up all that is undrained, and audit the store alone.

| Seeds | Failed | Why |
|---|--:|---|
| 0 to 199 | 2 | The quota above, and an audit that met a file which only a whole run empties |
| 200 to 1,199 | 0 | |
| 2,000 to 2,499, after the later changes | 1 | Seed 2360 ran out of steps after all was healed. Some 3,000 messages to a deaf shard had been held, and the simulator wakes each held message whenever it holds another. That would explain it, but we have not shown it |

Of 285 stories that were run once with three keepers, 34 failed. One cause was the stopped move above, and one the late belief in a refusal. Going by their messages, the others expect a change to wait for the store or to fail with it, or hold a write of `log/`. They must be rewritten when keepers become the default.

## Which server gets a shard
At first the failover monitor knew nothing of keepers. An independent test of faults showed two hangs: a server that came back while keepers were away took its shard from a living host (H1401), and a host that could not reach them was never replaced (H1402).
Treating such a server as one without the store would have stopped its store heartbeats, by which a cut-off camp judges it dead. So it goes on writing those, asks for no shard, and tells the others of an outage. They take a shard from it only if that is not serving and they have keepers themselves.
The signal is the verdict on the revocations, which is up to 4 s old.

## Not tuned
A checkpoint is still due after 1,000 to 4,000 records, although records come much faster and cost no object each. We have not measured what that costs.
