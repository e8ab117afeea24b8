# K24. A starved thread extends the attributes' TTL

It is fixed in release 0.3.0, as [the entry on timeouts](../attribute-timeouts.md) tells. Its cases are in `caches/late_threads.py`. What follows was written while it was open.

## How it shows
A `stat` has had its answer, and then no processor. Its mount is frozen or cut off, and another mount changes the file once the lease has run out. The thread runs at last, and the next `stat` shows the old attributes (`starved_stat_keeps_old_attributes_on_a_frozen_mount`).

## Cause
FUSE has only relative timeouts, and the thread that takes an answer in adds them to the time at which it runs (`fuse_time_to_jiffies`). We take 0.15 s off each. A mount that is in touch also sends a notice at each revocation, which voids an answer that is not yet taken in.

## Why no TTL above zero is safe
Take any TTL *t* > 0 in the answer to a lookup of a file that the kernel does not have, and let the thread stand still until after the lease and the other mount's change.

- Until it runs, the inode does not exist. A notice about it fails with `ENOENT` and leaves no trace. Dropping the name waits for the directory's lock, which that thread has, and a descriptor needs no name.
- It then makes the inode, with attributes that last *t* from now, and can go on to `stat` it without sleeping. No task of ours need run in between, and on a paused machine none can.
- `stat` passes no [gate](../read-gate.md): fanotify has no event for it.

A TTL of zero would make every `stat` a request, and every step of every path too, since [long names](../long-names.md) rest on their directory's attributes.

## What a TTL of zero costs
We built it, as one condition in `Ledger::promise_attrs`. These are the best of four warm runs over six packages of Python's library, with one debug build, on a busy machine.

| | Today | TTL of zero |
|---|---:|---:|
| 2,000 calls of `stat` from Python, five names deep | 15 ms | 186 ms |
| `git status` | 22 ms | 71 ms |
| `ls -lR` | 14 ms | 72 ms |
| `tar` | 28 ms | 120 ms |
| Python's imports, compiled each time | 447 ms | 526 ms |

No program failed. It was not kept: every step of every path becomes a request, and the test suite has not been run with it.

## A second attempt, which was undone
With that one condition, `lone_mapping_shows_replaced_bytes_after_a_forced_unmount` ([W90](W90-pages-of-a-dead-mount.md)) gave old bytes in three runs of four, and in none of three without it.
We guessed that the condition skipped the books by which nodes are swept, so 36a75dcc kept the books and put the zero into the mount's answers. The whole suite passed once with that, after five tests had been changed to allow more requests.
But that case still failed once in 24 runs, among 22 clusters on four cores, and `reads_hang_after_an_outage` left 142 calls waiting after 30 s there. That build also had an attempt at W622.
Neither failure is traced, and the earlier code was not run under that load. We undid the fix, since old bytes are worse than old attributes. It had ended neither S3 nor W214.

Its cost, in turn with 5cc7a219, in milliseconds:

| | Before | With it |
|---|---|---|
| The night on RADOS, p50 | 164, 174, 166 | 602, 635, 582 |
| p99 | 373, 387, 354 | 819, 877, 746 |
| 20,000 warm `stat`s | 61, 58, 75 | 2,611, 2,433, 2,349 |
| 20,000 warm `pread`s | 25, 30, 25 | 591, 453, 392 |
| A warm `git status` | 17, 18, 17 | 140, 144, 142 |

## Why notices from the deputy are no fix
[A review](../review-of-the-rules.md#the-proofs) proposed to give a TTL only to an answer that repeats what the kernel has, and to have the deputy send notices when the lease lapses.
We played a perfect deputy by hand on Linux 7.3: with the mount frozen and the thread starved, a script wrote the notice to the mount's connection.

| The starved thread was in | The notice | A `stat` that began after the other mount's `chmod` |
|---|---|---|
| `fstat` of a known inode | none | shows the old mode |
| `fstat` of a known inode | is taken | waits |
| The first lookup of the file | fails with `ENOENT` | shows the old mode |

So the proposal works as described, and only if no lookup and no listing gives a TTL. But it does not end the bug.

- **It rests on the same margin.** The answer is wrong unless some task runs within 0.15 s of a timer. Today that is the thread that asked, and then it would be that thread or the deputy.
  The other mount's change waits for neither, since B7 forbids that. With the mount's container paused, or the deputy as starved as the caller, the first row of the table is what happens.
- **The mount cannot know that an answer repeats what the kernel has.** The earlier answer, with the new mode and no TTL, may be waiting in a starved thread too. The notice then voids both,
  and `fuse_permission` judges both calls by the mode from before them. To be sure, the mount would have to ask its own kernel before each answer.
- **It caches nothing where it matters.** Every first use of a file would take a second request, and `ls -l` one for each name in place of one for each page of names.

So it would make a rare wrong answer rarer, by a timer, and every cold task would pay. We did not build it. The proof above holds against any design: it needs only that no task of ours runs.
What would end the bug is an absolute deadline in FUSE's answers.

## The exact conditions in release 0.2.0
Linux starts a timeout only when the thread that asked gets a processor. So each timeout ends a margin before its lease, which for attributes is 0.15 s.
A thread that is starved for longer can make its mount show old attributes for that much longer, if the mount is frozen or cut off or its lease
lapses just then (K24). A starved thread can also hold up a change of the file that it is
looking up, by one read lease at most, and paths through that file's directory until it runs.
One that is starved while it closes a file with stores in a mapping holds up `syncfs` on its mount until it runs, even beyond the bound on calls (K63).
