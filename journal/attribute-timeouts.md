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
- **The kernel ignores a directory's change while the last timeout may run.** A notice precedes each such answer. That closes the gap between 1 and 2.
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

## What is left
- If the deputy cannot run either, a late thread can still start a directory's timeout after the lease. That is the pause of W22.
- An answer with a new mode or owner must get through, and Linux takes in every answer to a `setattr`. So on 6.13 and later, a directory's `chmod`, `chown` or `utimes` keeps the gap between 1 and 2, which is one atomic increment long. Linux's commit "fuse: check attributes staleness on fuse_iget()" made that order.
  We have since seen it, on Linux 7.3: two threads that kept looking at a directory saw its mtime go back once in 5,911 calls of `futimens`, and never in 9,000 more. The case is `utimes_shows_a_directorys_old_mtime_for_an_instant`. Another mount's `chmod` has the same gap, by our reading.
  We had thought that an errand before the call could end the timeout, by having the kernel take in the old attributes with none. That fails for `touch d/f; chmod d`, which is what `tar` and `rsync` do. The kernel's copy is then stale already, and **whatever answer it takes in, the errand's too, opens the gap.** No notice ends a timeout.
  So a stale copy's timeout can only be waited out, for up to a read lease in each such `chmod`. Or it must be ended before the copy becomes stale. That puts a system call of ours, on the mount itself, before each revocation of a directory and each first change in one, with that directory locked. Or there are no timeouts, at five times the requests. We built none of these. So this is no proof that W483 cannot be mended, but only of what a fix must do.

## Wrong guesses
- The old case of K24 changed the mode first. The mount then has its own thread ask, which voids the late answer, so it mostly passed. It also starved its thread by an idle priority, which still gets a share. The new cases use real-time priorities.
- An earlier fix was undone because a case of W90 then failed. It did so again here. A recall used to wait, by accident, for an inode whose notice had been refused after an abort. Without timeouts it returned at once, before the pages had gone. [The mount now waits on purpose](bugs/W90-pages-of-a-dead-mount.md#killing-the-mappers).
- Watchers written in C did not sharpen W483: none of 12 runs failed on release 0.2.1.
- The model lets threads be a whole lease late, and finds the bug if entries give timeouts. It did not find it with a silent deputy in some minutes, since other threads' answers void the late one. It does not model the three steps.
