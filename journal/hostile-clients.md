# A client that will not flush, and one that takes all it can

## The problem
With one stolen credential, a client could keep a file's readers waiting for ever, by renewing its hold and ignoring the requests to flush. With a read-only one, shared locks
wrote 900 MiB of log in 14 s. And all of a shard's limits were for one session, while a session costs one connection to make.

## A writer that does not flush
A deadline alone would take an honest writer's data whenever the store is slow, and [a busy store](busy-gateways.md) can take minutes. These options were reasoned about, and only the last was built.

| Option | Why not |
|---|---|
| Count the time in which the shard's own log goes on | The data store may be another, and its queues are at the gateways |
| Let readers go on without the flush | They would miss writes that had returned, and the writer would not be told |
| Start the count again at each commit | A byte now and then would do for ever, and an honest batch on a thin link can take longer than a lease |
| Have the writer prove that it uploads | A hostile one can upload slowly too, so the proof shows nothing |
| **Count only time in which a canary is stored promptly, and give longer to a writer that says it is flushing** | |

We began by looking for a rule that stops every hostile writer after one write lease and no honest one ever. There is none, since a hostile client can do exactly what an honest one on a thin link does.
So there are two limits. A client that ignores the shard gets one lease. One that answers gets sixteen, which is time for full buffers at 2 Mbit/s, and gateways need more than that anyway.
An attacker who has read this page gets sixteen.

The canary is an ordinary upload under the root directory's name, which gateways already had deleted as garbage. Four things were not obvious.

- A refusal starts the count again. A store that is all but full takes a block now and then, and such moments would add up against a writer whose own blocks it never takes.
- No canary is sent to a store with less than 64 MiB left, where it would take the room that the writer is waiting for.
- No time counts while a gateway turns uploads away. The canary has a credential of its own, and would pass. One machine could then use up the farm's allowance, and turn its neighbours' wait into a loss.
  The price is that an attacker can stop the clock in the same way.
- The writer is evicted, and does not just lose the one hold. It has been renewing, so it believes in its locks, and an eviction is the one way that we have of telling it otherwise.

We had eight mounts write 64 MiB each through two gateways to an emulated disk of 10 MB/s, while other mounts read their files. The write lease was 6 s.
The reads waited for 34 to 63 s, and nobody was evicted or lost a write.

The sweep used to give up altogether at a block under a live directory's name. A gateway that died with a canary would have left one, and so could any writer.

## Shares
A farm of 4,000 mounts has one credential, so a fixed rate would be too low for the farm or too high to matter. Time and room in the log are shared only when two credentials want them.
Memory has fixed limits, which [security.md](../docs/security.md#what-a-client-can-take-of-a-server) lists.

The flood of locks needed no limit. Each lock logged its whole hold, with up to 4,096 locks, and now logs itself. Over the first 5,000 locks the server wrote 20,959 bytes for each,
and a test now holds it below 1,000. The waiting requests of 160 sessions took a server to 1,052 MiB, and a test holds that below 600.

A request is charged to its credential only once it has to wait. Completion records and the links' buffers are counted a few times a second, and not as they change.
`cores/shard/examples/cost.rs` took 64 s of processor time before and 61 s after, once each, with a load of 150 to 370 on 32 cores. That would show only a large cost.

Our first limit on the links' buffers was 256 MiB. But when a whole farm asks for one large listing at once, a shard honestly holds gigabytes for some seconds, and would have closed
most of its links. So that limit is now only for links that stay full.

We did not punish a client that ignores revocations. It would take a new session, and to punish its credential would take the caches of the whole farm.

## What the simulator found
The reminders changed the course of its runs, and in one of them a sync took 17 s. A shard that is short of capabilities recalled the same directory again and again, a slow reader was
late with each answer, and changes there wait for any recall. A hostile reader could have kept them out for ever. A directory is now not recalled while changes are waiting for its last recall.

Our first test of a client that never reads passed on the old build too. Its own socket gave up after 2 s, because it could not send. It now sends little, and checks who hung up.

## What an attack costs others
`cargo run --release -p baton-testing --example attacks` gives the p99 in milliseconds of a polite client with another credential, on the same shard. Quiet spells and attacks alternate, three times 1.5 s each.

The builds from before and after this work ran side by side, once, with a load of 61 to 66 on 32 cores.

| Attack | Reads, quiet | Attacked | Attacked, before | Syncs, quiet | Attacked | Attacked, before | Server's peak, MiB |
|---|---|---|---|---|---|---|---|
| Does not flush another file | 1.1 | 1.6 | 2.1 | 8.7 | 9.7 | 9.7 | 58 |
| Parks requests, 40 sessions | 2.2 | 5.5 | 8.3 | 12.4 | 13.8 | 22.9 | 311 |
| Shared locks, 4 sessions | 2.2 | 6.3 | 29.4 | 10.5 | 24.5 | 157.1 | 63 |
| Reads, 200 sessions | 3.1 | 7.4 | 13.4 | 13.8 | 23.8 | 29.7 | 82 |
| Changes, 200 sessions | 2.0 | 8.7 | 23.6 | 10.6 | 27.7 | 41.5 | 117 |
| Never listens, 100 sessions | 2.2 | 76.3 | 15.7 | 13.8 | 80.0 | 49.1 | 1272 |
| The fuzzer's requests, 8 sessions | 2.3 | 5.8 | 6.5 | 13.4 | 17.0 | 18.2 | 60 |

**We aimed for at most twice the quiet p99, and floods miss that.** Reads take two to four and a half times as long, and syncs up to 2.6 times. An earlier run, with a load of 65 to 144, gave up to three times.
We guess that it is the wait for the end of the turn in which a polite request arrives. To keep the shard idle instead would slow a farm whenever a workstation is connected.

The client that never listens costs far more, and in this run more than before. We have not found out why. A spell ends before its links are closed, which takes 10 s.
