# Keepers: the end of the log on three disks

## The problem
Every change waited for the object store. On RADOS one program's `unlink` took about 6 ms, where a sync of the disk takes 0.2. And a store that went back was noticed only by notes on servers' disks, for which no answer waited (L5, L19, L675, L676, L711, S10).

An earlier study timed five ways to put a faster log in front of the store, with one writer on a busy machine. Sending straight to three ring files took 0.47 ms, raft-rs 0.65, etcd 1.5 and RADOS 2.5.
A log already has one writer and a term, and the store's swap already is a consensus, so we needed no election. That study answered after two syncs of three. This entry is about the protocol: [the log's interface](log-interface.md) and [the process](keeper-process.md) have their own.

We asked that no answer be taken back through a power cut of everything with torn writes, through any two lost disks, or through one old, empty, rotten or full disk while another keeper is away.

## Three syncs of three, or two?
| Design | A successor closes the segment from | The model says |
|---|---|---|
| Two of three | Two members in their named lives, all three, or after a timer two named disks | Loses an answer, in nine steps |
| The same without the timer | Two in their named lives, or all three if two have their disks | With one bad disk it takes nothing back. After two lost disks, an answered record may exist nowhere |
| *Chosen:* three of three, or a drain | One in its named life, or the longer of two named disks | Safe in every scope below |

The first counterexample is `baton-model keepers --design two-of-three --swaps 0 --disks one-bad`:

1. Keepers 0 and 2 sync a record, and it is answered. Keeper 1 is slow.
2. The owner dies, keeper 2 is away, and keeper 0 comes back with an older copy of its disk.
3. A successor seals keepers 0 and 1. Both have their named disks, and neither has the record. When the timer ends, it closes the segment without it.

The second needs only that the two which had synced lose their disks before the drain. The store's three replicas outlast that, so keepers would have made the file system less safe than it was.

Two of three stays in the model, from the commit "Model the keepers, with three syncs of three and with two". For timing, the sabotage switch `AllMembersSync` makes the real cores answer that way.

### The roofline
A commit needs one round trip and one sync. Three threads that sync 4 KiB at once on this machine's one disk took 0.15 to 0.23 ms in the median, and the study measured 0.07 ms for a round trip on loopback. That makes 0.22 to 0.30 ms.

### The figures
`cargo run --profile sim -p baton-keeper --example quorum -- DIRECTORY` runs the real cores over loopback and ring files with `fdatasync`, without TLS or a shard. Records have 600 bytes, and drains go to files on the same disk.
The designs took turns, for three seconds each. All threads shared four cores of a **very busy** machine, whose load was 167 to 246 on 32 cores. Each cell has all three runs.

| First series | Three of three | Two of three |
|---|---|---|
| One writer, median, ms | 0.37, 0.38, 0.28 | 0.32, 0.29, 0.30 |
| Its 99th percentile | 3.7, 4.0, 0.9 | 1.1, 4.0, 0.9 |
| 24 writers, commits a second | 10,200, 9,100, 12,600 | 12,400, 8,700, 14,000 |
| A member freezes after one second: the longest wait, ms | 63, 47, 52 | 9, 11, 12 |
| Commits a second in that run | 840, 810, 980 | 2,500, 3,100, 3,000 |

In the second series the disk stalled: a bare sync took up to 135 ms, against 10 in the first. The rule for leaving a member out had changed too, and commits through the store had begun to send their records to the keepers.

| Second series | Three of three | Two of three |
|---|---|---|
| One writer, median, ms | 0.38, 0.29, 0.23 | 0.34, 0.32, 0.21 |
| Its 99th percentile | 7.6, 1.9, 1.3 | 2.4, 1.7, 0.8 |
| 24 writers, commits a second | 4,500, 7,700, 4,000 | 10,400, 10,200, 8,100 |
| A member freezes: the longest wait, ms | 186, 58, 121 | 22, 91, 112 |
| Commits a second in that run | 680, 1,000, 1,100 | 2,900, 2,800, 2,500 |

So one writer is within 0.1 ms of the roofline's upper end either way, and the third sync costs it 0.1 ms at most. The price is elsewhere:
- **A frozen member costs 40 ms and a drain, and with no spare every later commit goes through the store.** Two of three does not notice it. A fourth keeper is the remedy.
- **On a disk that stalls, 24 writers got half the rate.** We take it that members are then late, and the drains that follow queue on the same disk. The other design was run with no lateness at all. We did not trace it, nor separate it from the two changes.

Nothing was timed on an idle machine or on separate disks.

## What makes it small
- **No record is sent twice.** A gap, a restart, a full ring and lateness all end the segment, and the drain that closes it commits all that was sent. So no member ever catches up on records.
- **A keeper has its undrained records in memory,** and reads its disk only when it starts. Within one life it cannot forget, whatever rots. So seals need no sync either.
- **The ring has two halves,** and each begins with a snapshot. In one circle, a dead shard's records would pin the oldest end, and leave no room even for notes.
- **The last 16 KiB of records are in the index.** A commit through the store is then one write and a note.

## Vouching for the store
Most keepers note each swap before an answer rests on it. The hard part is a keeper with an old disk, which looks like any that has restarted.

| Option | Verdict |
|---|---|
| Any majority with their disks vouches | Keepers 0 and 2 note an answer. The store and disk 0 go back, and keeper 2 is away. Keepers 0 and 1 then vouch for the old store (`RestartedKeepersDoNotVouch`) |
| A restarted keeper copies the notes of the others | Not built. With one keeper dead, no other could ever restart. By reasoning it also races with a note that is on its way |
| *Chosen:* the owner catches it up, with a swap that began after it heard of the new life. Until most have caught up, all must answer | Safe. The price is that after a power cut of everything, a takeover needs all three keepers or an operator's word. That state cannot be told from the one in the first row |

Two wishes conflict: that a majority note every answer, and that an owner carry on without a majority. The owner waits for a majority unless most keepers have left four repeats unanswered.
It counts repeats and not time, so that its own pause is not taken for their silence. What it answers then is as safe as the store, and [the protocol](../docs/protocol.md#keepers) lists that among its assumptions.

## Repairing a store that has gone back
An owner answers until its next drain shows the older index (L710). Keepers therefore keep drained records while they have room, and `baton keepers repair` puts them back.
No server does so by itself. The store may be a copy that is there by mistake, and writing to it would scatter blocks over two stores. And logs depend on each other, so all must be repaired or none.
The repair is not in the model. The cores' campaign ends each seed with one.

## The model
`scripts/model` has these scopes, each with one record, one successor and one further swap unless it says otherwise. The tests run smaller ones, and drop each of 22 rules.

| Scope | States |
|---|--:|
| Two records, a restart or a power cut, and one bad disk | 9.4 million |
| The same with two lost disks | 8.9 million |
| Two successors, trimming and a bad disk | 3.8 million |
| A spare, and two swaps | 0.8 million |
| The store is restored, with a bad disk | 4.4 million |
| The same with two successors, and no segments | 16.9 million |
| The store goes back at any moment, with two swaps | 7.3 million |
| The same with changes of keepers, and no segments | 2.5 million |
| The store goes back at any moment, with two successors and no segments | 1.1 million |

A call and its reply are one step there, so late and repeated messages are left to `cores/keeper/tests/together`, of which we ran 60,000 seeds.
With a store that goes back at any moment *and* a bad disk, the model does find a loss: a former owner counts the note of an emptied keeper. That is among the assumptions.

## Wrong guesses
We wrote the cores before the model, since other work waited for them. The first of these would have been found sooner the other way round.

- **"A stamp shows what a state has come of."** It shows that for one term only. The model let the store go back during a takeover, and a second successor built on the first one's swap. Its stamp seemed to follow the old owner's last, and an answer was lost.
  60,000 seeds had missed that. A successor now has a predecessor's first swap noted before it builds on it.
- **The same guess, in the repair.** Seed 5729 let a dead owner's swap land on the older store, and the repair kept its record in the place of a fence. It now compares the last stored record with the keepers'.
- **"Whoever has answered once need not be asked again."** A waiting takeover never learnt that an operator had founded the keepers.
- **"A majority of the new set is enough to add a keeper."** The new one could be the one that had noted nothing, and with one lost disk the log then waited for ever (seed 8721).
- **"Owners catch keepers up on all that matters."** A log that does not exist yet has no owner, so a new shard needed every keeper once most had ever restarted (H1403). Servers now also have the number of logs vouched for.
- **"A repaired log gives the right answer or `EIO`, and that is no worse than an adoption."** A move hands over only what is not yet in pages, so its replay lost files that the older store still had (L1406, L1407). The repair now refuses. An independent test of keepers found these last three.
- **"Leave a failed member out for a quarter of a second."** That is long after one slow sync, and short for a slow disk. It is now 40 ms, and doubles with each failure that follows soon. We did not time that change by itself.
