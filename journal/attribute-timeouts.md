# Which attributes get a timeout

Two bugs came from the kernel's timeouts. With [K24](bugs/K24-attributes-of-a-starved-thread.md), a thread that runs late starts its timeout after the lease. With [W483](bugs/W483-own-change-sets-ctime-back.md), a `stat` meets attributes that are marked valid and not yet stored.

## What Linux does
`fuse_change_attributes_common` works in this order, under a lock that a cached `stat` does not take. Before 6.13 the first two steps are the other way round.

1. It clears the mark by which a notice had made the attributes invalid.
2. It sets the new timeout.
3. It stores the fields.

So the old fields are valid between 2 and 3 if the new answer has a timeout, and between 1 and 2 if the last one is still running. Meanwhile another `stat` may have shown the new ones, since it shows its own answer even where the kernel ignores that.

## The rules
- **A file's attributes get no timeout.**
- **No entry gives one,** since its thread may make the inode after every notice.
- **A directory gets one in answer to `GETATTR`.** That request pins its inode, so a notice voids the answer however late its thread is. The deputy sends one when the timeout should end, by the table that it had for ACLs.
- **The kernel takes in nothing while its copy may be stale and the last timeout may run.** A notice precedes each answer that it can ignore, and the others [wait](#answers-that-must-get-through). That closes the gap between 1 and 2.
- **The next timeout waits until the kernel has the change.** At the fourth request, the mount looks at what its kernel believes. That closes the gap between 2 and 3.

The proposal that we began with had only the first three rules. But in six runs on release 0.2.1, it was the directory's case of W483 that failed, twice, and the file's never.

Since no entry has a timeout, a revocation no longer waits for an inode that a late thread has yet to make, and the mount no longer lists directories to renew attributes. Both mechanisms are deleted.

## Cost
`baton bench night --clients 16 --tasks-per-second 2 --seconds 12 --warm-up 4 --software-files 600`, through two mounts, with debug builds on a busy machine:

| Rules | FUSE requests a task | Sound |
|---|---|---|
| Release 0.2.1 | 504, 494, 512 | No |
| These | 732, 736, 725 | Yes, but for what is left below |
| Only the first three | 724, 711 | No: a directory keeps both gaps |
| These, and a timeout for files that have never changed | 646, 666 | No: a file's first change keeps the gap between 1 and 2 |
| No timeouts at all | 3,747, 3,719 | Yes |

So timeouts for unchanged files would win back about 75 of the 230 requests, and the last two rules cost about 13. The other rules are in the commit "Try three other rules for the timeouts of attributes".

## What we did not build
- **Timeouts for files, by the rules for directories.** A file's answers cannot be ignored for a lease, since reads end at the size in them. So before each change, a thread of ours would have to make the kernel take in the old attributes with no timeout. That is a call into the kernel on the path of every revocation. It costs the file its name's timeout, and any other notice undoes it with no sign.
- **Reads that do not ask,** without `FUSE_AUTO_INVAL_DATA`. That would spare each cached `read` its request. But `read` would then be as wrong as a mapping on a paused machine (W22).

## Answers that must get through
At first a new mode or owner was let through, and Linux takes in every answer to a `setattr`. So on 6.13 and later those kept the gap between 1 and 2, which is one atomic increment long. Linux's commit "fuse: check attributes staleness on fuse_iget()" made that order.
On Linux 7.3, two threads that kept looking at a directory saw its mtime go back once in 15,000 calls of `futimens`.

No notice ends a timeout. Only an answer does, and whatever answer the kernel takes in opens the gap. That is harmless while its copy is right. So there are two ways, and we use both.

- **Such an answer waits until the timeout has run out.** That alone is sound.
- **Just before the copy becomes stale, a thread of ours ends the timeout.** It asks for the attributes, and is told the same ones with no timeout. That precedes each revocation of the directory and each change of our own, which wait for it for 50 ms at most. If it is late or fails, the first rule holds.
  The kernel may ignore that answer. So it has half the usual `st_blksize`, which the thread then looks for. We chose that field since a racing `stat` can meet it, and it is only advice.

Two more things follow.

- **A timeout is half of what the lease allows.** A late thread can start it just before the deputy's notice, so a whole one could run for a second lease. The copy could then go stale with no revocation, and a `chmod` three seconds after a directory's last use would have had to wait.
- **A directory that the mount has just made starts with no timeout,** or `tar` would pay for ending each one.

FUSE requests, in three runs each, with debug builds on an overloaded machine. The first two columns took turns. The tree has 221 directories and 1,000 files, of which `rsync` replaces one in each leaf.

| | Before | Without the last rule | With it |
|---|--:|--:|--:|
| A task of the night above | 731, 726, 749 | 746, 742, 744 | 742, 744, 751 |
| `tar -x` | 17,164 to 17,422 | 19,866 to 19,986 | 17,403 to 17,818 |
| `rsync -a` | 11,945 to 12,107 | 12,982 to 13,097 | 13,109 to 13,246 |
| `chmod -R` | 6,183 to 6,203 | 7,415 to 7,640 | 7,524 to 7,602 |

The times varied too much on that machine to tell apart: `tar` took 7.4 to 8.9 s before, and 7.7 to 13.2 s after. We did not time what the thread adds to a revocation.

| Not built | Why |
|---|---|
| Only the wait | `touch d/f; chmod d` would take a second, and another mount's `chmod` would hold up every path through the directory |
| Only the wait, with timeouts of a few ticks that grow with use | A busy directory would still stand still for a second |
| No timeouts for what this mount may change | Root may change everything, and another mount's `chmod` has the same gap |
| Hold other `stat`s until a `setattr` is taken in, so that the old attributes stay lawful | Other mounts show the new ones meanwhile, and after `touch d/f` the copy is stale already |
| Count our notices, in place of the mark | The deputy's would have to be counted too, and so would every cause for which a later Linux ignores an answer |

The case no longer waits for a `stat` to meet the gap, since that can look only once for each request. `openat2` with `RESOLVE_CACHED` makes the same test and fails at once, so it can look a million times a second. `stale_attributes_of_a_directory_are_trusted_for_an_instant` failed in three runs of three before the fix.

## What is left
If the deputy cannot run either, a late thread can still start a directory's timeout after the lease. That is the pause of W22.

## Wrong guesses
- The old case of K24 changed the mode first. The mount then has its own thread ask, which voids the late answer, so it mostly passed. It also starved its thread by an idle priority, which still gets a share. The new cases use real-time priorities.
- An earlier fix was undone because a case of W90 then failed. It did so again here. A recall used to wait, by accident, for an inode whose notice had been refused after an abort. Without timeouts it returned at once, before the pages had gone. [The mount now waits on purpose](bugs/W90-pages-of-a-dead-mount.md#killing-the-mappers).
- Watchers written in C did not sharpen W483: none of 12 runs failed on release 0.2.1.
- The model lets threads be a whole lease late, and finds the bug if entries give timeouts. It did not find it with a silent deputy in some minutes, since other threads' answers void the late one. It does not model the three steps.
