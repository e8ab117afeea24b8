# The rest of a task

At full size the median task's output step took 180 ms, its software 44 and its scene 98. This is about all of a task's wait that is not block reads.
The machine was too busy for times, so the figures are counts unless they say otherwise.

## What a task sends
Among 150 clients, a task makes 27 to 29 requests. Of them 5 are creates, 7.4 flushes, 1 a release, 1 a rename, 1.9 lookups of `latest` and 1.9 `GetAttr`.
It also causes 9.5 renewals and 9 revocations, and makes 6 or 7 reads of packs in turn. On the farm about 4 more requests look for garbage.
Its packets are 153 between client and server, 93 between server and keepers, and 195 between client and gateway.

**The first guess was wrong:** that a commit waits needlessly, in group commit's pacing or for the slowest keeper. It takes two round trips, and an `fsync` five.
What grows under load is the network's round trip, and the queue of one thread: a job's 2,000 tasks are due within 0.7 s, on one shard.
That thread is 85 to 97% busy at 12,000 to 17,000 requests a second. Its profile is flat (B-trees 19%, allocation 8%, copies 8%, no caller over 4%), so no one change halves it.

## Why software took 8.4 requests
[A crowd that follows a few names gets no listing](packets.md). A directory counted as followed for 60 s after any change, so also after an install, and each task looked up its names one by one.
Now it takes a change under a crowd that holds names there, or the lookup of a symlink.

The first fix left 8.3. It carried the mark across a move, judging by the exported capabilities, and those include the installers' own. Now a move carries no mark, and the first lookup of a symlink sets it again.
A task now takes 4.4 requests among 1,500 clients, and 3.6 among 4,300, in one run each on an overloaded machine.

## Changes
| Change | Gain |
|---|---|
| The lapsed leases of the last burst are renewed together | A warm task waits for 1 round trip where it waited for 3 |
| A flush loads its leaves together (H4672) | See [the bug](bugs/H4672-leaves-that-are-loaded-in-turn.md) |
| A pack is fetched whole once the waits in it have paid for it, at 256 KiB each | Fewer reads in turn; not measured by itself |
| RADOS's figures and the tally are fetched beside an upload | None on the farm, whose Ceph has no manager. Four mounts that filled a pool of 3 GB still got `ENOSPC`, and no daemon died |
| A long listing that changes keep spoiling is not encoded again for a lookup, for twenty times what it cost | Encoding `logs` had been 37% of an overloaded shot's thread |
| Under a long queue, slices and turns last up to four times as long, and single answers are written by the sockets' threads. A link that looks for garbage no longer makes slices short | Not measured |
| Behind a queue, closed files wait for their timed flush | It defers 6 of a task's 13 changes, and removes none. Not measured |

The last three were timed together, in ten pairs of runs with the servers on one core of a busy machine. A job's median task took 567 ms before (94 to 1,294) and 186 after (41 to 9,281).
That proves nothing: the two worst runs came after the change, and the thread's time for a task stayed at 1.3 ms. With 65% more tasks both builds filled the core, and took 6 s or more.

The first version of the listing's rest also began at a change that was only attempted, and a story of stalls failed. Now only a logged change spoils a listing.

The deferred flush has a cost. A closed file that was not synced is lost if its machine dies within a second, which is what [the semantics](../docs/semantics.md) have always allowed. It used to be milliseconds.
A client takes a shard to have a queue if it is crowded, and a create there took four times as long as the quickest and over *R*/128.

## Rejected
- **Serving started tasks first.** Newcomers would wait past their timers of 300 and 500 ms, and dial again.
- **Deferring flushes in the server.** It has paid for reading them by then, and does not know which ones a program waits for.
- **Striping every shot.** It is there for those who ask, and mounts of 0.2.1 cannot enter a striped directory.

## Left as it was
- `open`, `flock` and `close` take [1.28 times as long](cost-of-0.4.0.md) as before the last fixes. The cause is the record of who holds a lock: three reads of a status in `/proc`, two `kcmp`, a hop between threads and four more writes a round. Their order is what makes it safe.
- P4695 needs a new fact on the wire. P4696 and P1745 were not worked on.
