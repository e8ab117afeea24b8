# What a new file waits for

## The problem
This follows [the earlier work on the output step](output-step.md). The fixes of 0.3.0 made the night's median task 37% slower, and nobody had split that. With keepers, the output step was about half of that task: 54 ms of 116 on an idle machine.
We traced a mount (`BATON_LOG=baton_mount=trace,baton_client=trace`) and counted the commits that a program waits for, one after another.

| | Before | Now |
|---|---|---|
| A frame of four writes, closed | Create, exact mark, wide mark: 3 | Create, wide mark: **2** |
| The same, synced and renamed | Those, its block, flush, rename: 5 and a block | **4** and a block |
| A log | Create, and a mark for the first line after each flush, which comes once a second | The same |
| A small file, closed | Create, mark: 2 | 2 |
| A small file, synced | Create, mark, flush: 3 | Create, flush: **2** |
| A small file of `tar` or `cp -a` | Create, mark, flush, times, mode or ACL: 5 for `cp -a` | **4** |
| A task of the night | 16 and a block | **12** and a block |

A frame also takes nine FUSE requests beside those of its path: a lookup, the create, one for attributes, four writes, a flush and a release. A sync is one more. Only the create, the first write and the `fsync` wait for a server, and the lookup in a directory that others are filling.
Version 0.2.1 waited for one `Show` where a stream took two marks. So the marks' share of the 37% was four commits a task, and that is won back.

In a traced night with moves and tailed logs, a task then waited for 5.1 creates, 5.1 lookups of its new names, 6.6 marks, 1.0 write that went through for a reader of its log, 0.5 warnings of such readers, one sync and one rename.

## What was built
A first write must wait for one commit whatever we do. `cores/client/src/habits.rs` picks which, from what followed the mount's earlier first writes. A wrong guess costs a commit or a wider mark, and no answer rests on it.

1. **A stream gets its wide mark at once.** That is a first write of whole sectors to an empty file, if the last such write was continued. Without that condition, a single write of 4 KiB could no longer be mended in place (W1005).
2. **A small write is committed in place of its mark,** once 32 more have been synced, renamed or given attributes at once than were continued. It travels inside its flush, so that costs what the mark would, and nothing is left to wait for or to lose. A plain `close` is no evidence, since it would gain nothing.
3. **Such a file's release rests** as a frame's upload does, so that it holds up neither the next create nor a `chmod` by path.

The machine had a load of 300 and more, so plain times differed by a factor of two between runs. We therefore made each `fsync` and `fdatasync` of the cluster sleep for 10 ms, so that the times count commits: one took 13 to 15 ms. These are ms a file, from one run each, side by side, with release builds. The tree has 319 files of Python's library, two thirds of them under 17 KiB.

| | Frame | Small, synced | `tar x` | `cp -a` | `rsync -a` |
|---|--:|--:|--:|--:|--:|
| None | 47.5 | 47.3 | 81.9 | 87.0 | 108.6 |
| 1 alone | 32.8 | 47.6 | 73.6 | 87.7 | 108.0 |
| 2 alone | 45.6 | 34.7 | 80.7 | 78.8 | 108.0 |
| 2 and 3 | 46.1 | 30.9 | 80.7 | 77.1 | 104.3 |
| All | **32.7** | **29.9** | **65.9** | **76.0** | **102.7** |

That build needed 16 writes for its habit, and counted a `close`. `tar` cuts files at its own records, so it gains from 2 only once 1 has set its streams apart.

## What was not built
| Option | Gain | Why not |
|---|---|---|
| The create carries the mark | 5 more commits of a task's 12 | It cannot keep H309 fixed. A mount that dies just after a create, and one that dies just after the first write, would leave the same log. So either readers wait a write lease for a file that was only created, and its machine calls it lost, or they pass a write that has returned. Ending the mark at `close` or by a timer leaves that window open |
| The create logs a mark that only a successor believes, and the first write tells the shard without waiting for the log | Those 5 become round trips: about a tenth of a task | A server and a mount that die together would leave every file that was only created incomplete (W1004). Each view of the stored log would have to know of it too |
| Every first write that is small is committed | No habit to keep | A log would wait for two commits where it waits for one |
| Times and modes ride in the flush | One commit of seven, for files that need a block | A refusal of either would fail both, and a flush that is kept could make a change that had failed (U16) |
| Upload a synced frame's block during its writes | At most the time from its first write to its `fsync`, about 0.4 ms after the mark, beside a block of 4 ms on one machine and 28 on the farm | A frame of 128 KiB is one block, which cannot leave before its last byte. Larger frames already upload each 4 MiB while the next is written |
| Carry a synced frame inside its flush | The block's wait | It would put the farm's pixels through its hottest shard's log, and suits only frames as small as the benchmark's |
| Lock the mount's ledger once on arrival and once with the answer | At most 1% of a write | In a profile of 20,000 small writes, the ledger and its lock had 1% of the mount's samples, and the kernel 74%, mostly in waking. A write takes about 40 µs, and the look at its caller in `/proc` is part of that |
| Call a name absent before its create | Five round trips a task, under the directory's lock | It is a guess. A user who may write a file but not its directory would be refused |
| A `chmod` or `chown` that changes nothing is skipped | One commit for `rsync`, and one for root's `tar` | It must set the ctime |

Unpacking stays slower than on file systems that answer a create or a `chmod` before it is stored. Its floor is one commit for each call that changes something.
