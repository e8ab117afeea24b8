# An exhaustive model of the handoff

## The problem

The first design kept reads fresh across a move with nine rules, and a model had checked them. The contract that we built
(`protocol/src/message.rs`) departs from two of them. A client does not revalidate by version when it meets a successor: it drops
what the broken link sponsored. And it does not remember revocations of things that it does not hold yet: when the importer's
`Adopted` overtakes the exporter's `Moved`, it refuses every grant that may still be on its way. The first model also had no
flushes, no deposed server that keeps running, and no progress. So nothing vouched for the contract, and two cores were about to be
written from it.

## The model

`testing/model` is written from the contract alone, on stateright. It has one file, a client that caches it, a client that flushes to
it (or one that does both), two or three shards with their logs and fences, and any number of ticks between any two steps. Four
properties are checked in every state:

| Property | Promise |
|---|---|
| No cached version is usable, and none is answered, once a newer one is durable | 2 |
| A flush is applied once and in order, or refused and never applied | 3, 4, exactly once |
| The file is in one log at most, with every flush | 1 |
| With the reader frozen and no further fault, a waiting flush is answered within one read lease | 5 |

Progress is not stateright's `eventually`, which is documented as unsound on paths that loop, and here a renewal is a loop. From
every state the model instead plays a fair schedule forward and demands an answer within one lease. That also gives the bound: waits
overlap and never add up, even for a takeover in the middle of a move during a revocation.

## What it found

**One hole in the contract.** Its rule 6 said: from sending a change until its reply, take no grant of what the change ends. The model
broke that in 12 steps:

1. The client reads at A. The grant is delayed on the link.
2. The client sends a change. A commits it without a revocation, since the client has said that it will see to its own cache.
3. A exports the file. The client's timer resends the change to B, which answers from the completion record.
4. The change is over, so grants are welcome again. A's grant arrives, under a live lease, and hides the client's own write.

With one link this cannot happen, because the grant precedes the reply. The rule now covers the reply to every request that was sent
before the change was answered.

**Four things that a shard must do and the contract did not say.** Each is the opposite of a tempting simplification:

- Read the bundle's leases when `Moved` is sent, not when the export begins. Renewals go on while the export record is in flight.
- Only time ends the wait for a reader whose link broke, or for an imported revocation. A later acknowledgement by the same session
  on another link says nothing of a grant that is still travelling on the first.
- Such a wait stays a bare deadline in the next bundle. If it is turned back into a reader, the client sees `Moved` and `Adopted` of
  the second move in order, and so raises no barrier against the first owner's late grant. This takes three shards and 17 steps.
- A successor adopts nobody from an import that it replays.

With those, both departures from the first design are sound in every scope below. The second and third have since given way to
[a barrier on every new link](time-bound.md#a-reader-on-a-new-link), which makes the acknowledgement good and the wait short.

## Keeping up with the code

Read against the finished shard, the model was wrong in two places, and we changed the model. The importer sends `Adopted`, and may
answer, before its import is durable, and perhaps after it has been fenced; the model had it wait. And a server can resign, which
spares its successor the wait. Both are safe. Resignation needs five rules of its own, all of which the shard already kept.

Later the shard's successor began to wait from [its predecessor's last append](takeover.md), and the model caught up (eefd612). It confirms two rules: an
append counts though its writer never heard of it, and the leases that a read of the claim gives are waited out from the successor's claim.

## Every rule is needed

`testing/model/src/rule.rs` names 34 rules. The test drops each in turn and demands a counterexample; the shortest have 5 to 19 steps.
Two of our guesses about where to look were wrong: "only `Adopted` changes the sponsor" is idle until there is a takeover, and
"`Adopted` names its move" is idle until there are two grants, however many shards there are. To read one:

    cargo run --release -p baton-model -- handoff --lease 1 --own-flush --without own-change-refuses-late-grants --threads 1

## Scopes

`make test` covers nine scopes of 70,000 to 1.5 million states, 4.6 million in all. `scripts/model` covers these, with no counterexample.
Unless stated there are two shards, one read, one flush and a lease of one tick. Times are at eefd612, with 6 threads on a very busy machine.

| Scope | States | Seconds |
|---|---:|---:|
| 3 moves, 2 reads, 1 broken link | 15,495,264 | 126 |
| 2 moves, 1 takeover, 1 broken link | 24,282,107 | 127 |
| 2 moves, 1 takeover, 2 reads | 19,175,161 | 122 |
| 3 shards, 2 moves, 2 reads, 1 broken link | 95,772,652 | 897 |
| 1 move, 1 takeover, 2 reads, 2 flushes, the hold expires | 15,957,223 | 74 |
| 1 move, 2 takeovers, resignations | 13,215,970 | 76 |
| 2 moves, 1 takeover, resignations, the reader is the writer | 5,089,990 | 24 |
| Lease of 2 ticks, 1 move, 1 takeover, resignations | 38,366,837 | 411 |
| Lease of 2 ticks, 2 moves, 2 reads | 4,370,406 | 49 |

## What it leaves out

One file stands for a region, so nested prefixes, listings and transactions between shards are absent. So are locks, buffering
writers and their prods, size grants, the length of the write lease, pages, log trimming, overlapping appends, the
shorter leases of a shard that expects a successor, and clock drift. It checks the protocol and
not our code: the simulator does that.
