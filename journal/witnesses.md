# Answering ahead of the store: witnesses

## The problem
Every create, rename and chmod waited for a replicated write: about 2 ms on an idle RADOS, and 9 ms on separate machines. A render
task makes eight such writes in a row. The customer asks for durability only at a sync, but also that losing any two servers changes no
answer. [The model](witness-model.md) had settled on a protocol of nine rules. This entry is about building it.

## How it is built
| Part | Where | What it does |
|---|---|---|
| The contract | `protocol/src/witness.rs` | Two orders, `Hold` and `Seal`, and their answers |
| The witness | `cores/witness` | Keeps opaque batches. It has no clock, and speaks only when spoken to |
| The owner | `cores/shard/src/log/witnesses.rs` | Chooses a pair, sends batches, and moves the mark up to which replies may leave |
| The successor | `cores/shard/src/log/sealing.rs` | Seals a witness, or waits and fences blind |
| The gate | `cores/shard/src/sessions/replies.rs` | Still the one place that lets a reply go |
| The client | `cores/client/src/unsettled.rs` | One mark for each shard, and what would be missing without its own changes |

## Choices
**Nothing is sent twice.** The obvious design is a stream with retransmission. But every batch is also on its way to the store, and each
message says how far the store has come. A witness that has missed a batch acknowledges nothing beyond the gap. The owner finds it late
after 2 ms and appends, and the gap closes. So the messages may be lost or reordered, a new witness needs no catching up, and a barrier
is only a batch that is never sent.

**Batches are sent when a reply waits for them, and not when they are made.** A flush waits for the store anyway, and most are stored
before anything that may be early follows them. The witnesses never see those.

**A barrier is the default.** Six kinds of edit may be witnessed: keys, holds, completion records, orphans, backlogs and garbage. Every
other kind, and any that is added later, is a barrier. The same goes for operations: one that is not listed waits for the store. So
transactions, which the model leaves out, are exactly as they were.

**Holds are early, but for delegations.** A create takes a hold, so there was no gain without that. A lost hold is safe for the reason that
an expired one is: its client may buffer only while it has a capability from the same link, and the request that asks for that again is
told that the hold has gone.

**Contents are never early, not even to a reader.** We first let every read be early, and the simulator passed. Then we read what the
mount does with a file's version: it keeps pages by it, and ignores a size whose version is older than one that it has seen. A reader
that had been shown a flush, which a blind fence then lost, would have kept a wrong size with no error. Now a reply waits for the store
if it shows a file whose last flush or truncate is unstored. Promises 2 and 3 therefore hold however many servers are lost.

**An early reply may overtake a flush's reply to the same client.** Keeping them in order would make each create wait for the `close` before
it. The older reply instead loses any grant that the newer change ends, as it does when a revocation overtakes it.

**A sync usually asks nothing more.** The shard says how far the store has come along with its next reply or renewal. An `fsync` asks the
file's owner to store everything only if it had no flush of its own to send, since that flush's reply says the same.

**Numbers after a blind fence.** The owner stops sending batches once it has drawn 2^18 inode numbers ahead of the store, and a blind fence
skips that many. For directory ids the proposal made every `mkdir` a barrier, which would have left `mkdir -p` as slow as before. Instead
the shard counts blind fences, an import takes the larger count, and a directory's allocator skips ahead when it meets a higher count.
That makes the next ids in old directories two bytes longer. New directories start with the current count, and skip nothing.

**The wait before a blind fence counts only time in which the store answers.** With a plain timer, a store that stalled for everybody just
after the claim would use up the time that the old owner is meant to have.

**A loss does not expire the client.** That would have been the simplest reaction, but it would take the locks and open files of a mount
that had only looked at a name. The loss goes into the bookkeeping of [lost writes](lost-writes.md) instead.

## What we did not do
- Edits are encoded twice, once for the witnesses and once for the record. Sharing the bytes would change the record's format for both
  values of the option, and we have not measured that it would pay.
- A background flush still starts an append at once. The shard cannot tell that nobody waits for it, because a `rename` or an `fsync` may
  begin to wait a moment later. The client would need a message that hurries a flush which it has already sent.
- Witnesses are the next two servers in the roster. Nothing knows of racks.

## Evidence
`testing/sim/tests/stories/witnesses.rs` switches 15 rules off, one at a time, and each story then fails with the expected symptom. Odd
seeds of the simulator run with witnesses, and have one more fault, which strikes the owner and up to two witnesses just after an early
answer. The checker demands that an answer is lost only with three servers, and that its client's next `syncfs` fails. In a run that does
lose an answer the other checkers cannot judge the history, so only those two things, the uniqueness of ids and the final tree are checked.

In 5,200 seeds, half of them with witnesses, no check failed. Successors took a tail from a witness 289 times, and 20 runs lost an answer.
One round of the independent check with `--witnesses` (516,000 calls; servers killed, paused and cut off, and the store stalled) kept every
promise. Its judge does not yet allow for a lost answer, so rounds that kill every server under load can be expected to fail with that flag.

**A mistake that we found by reading.** A blind fence was first reported when its write was answered. But a fence can be stored after its
writer has died, and can be written by a sleeper into a position that no longer counts. A successor now reports the fences at the end of the
log once its own is confirmed.

## What it gains
    scripts/bench --on rados --tls on --count-store on --witnesses on night --tasks-per-second 15

These are two runs of each, of 500 tasks, with a load average near 190 on 32 cores. That makes the store far slower than it should be, and so
flatters the waits. The counts and the CPU times depend less on it.

| | Off | On |
|---|---:|---:|
| The output step, p50 | 119 and 182 ms | 33 and 23 ms |
| The output step, p99 | 1,663 and 1,966 ms | 79 and 52 ms |
| The servers' CPU | 4.1 and 3.6 s | 4.1 and 3.9 s |
| The store's CPU | 20.0 and 17.8 s | 16.2 and 14.8 s |
| Writes to the store, warm-up included | 9,288 and 9,112 | 6,638 and 6,553 |
