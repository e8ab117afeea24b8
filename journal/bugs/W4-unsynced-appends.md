# W4. `sendfile` and its like missed an unsynced append

## How it showed
A review of commit 61f4243 found it. They ended short of another mount's append for two seconds, or for all of an outage. A mapping of the new bytes got `SIGBUS`, and the offset after an append was wrong when two mounts took turns.

## Cause
Linux asks nothing before those calls, and other mounts were made to catch up only by a sync.

## Fix
While a file is open on another mount, each write is committed, and waits for that mount to catch up, before it returns. The shard says `Watched` ahead of a grant and of a flush request, and an `open` elsewhere
causes such a request before it returns. The library does the same after its own writes and truncates. If the store says no, the write is kept as before. The offset after appends that race stays wrong, since `generic_write_checks` fixes it before any request.

## Cost
Each write to such a file takes a commit and a round trip to its readers: 1.5 ms for 100 bytes, with the store in memory on a busy machine. It waits through an outage, and a read lease for a reader that has just frozen.
The library pays that too, also where the other client is no mount. A writer that was evicted for ignoring reminders is not waited for, or a write behind it would pass its bound.
An `open` to append now asks for the file's size. The wire has one more message.

## Tests
The cases `outage_hides_an_append`, `sendfile_misses_an_append_with_no_fault`, `mapping_of_an_append_gets_sigbus` and `offset_after_an_append`, and `sendfile_on_a_mount_sees_each_change_of_the_library_that_has_returned` in `--test library`.

## Attack
`offset_after_an_append_that_began_before_its_mount_had_heard` shows the wrong offset that is left, and is expected to fail.

On the writer's own mount, `sendfile` can end short of an append that has not returned, though a `read` on another mount has shown it (`sendfile_misses_a_running_append_that_a_read_has_shown`, expected to fail).
So it can on a third mount, which hears of the size only after the commit (`sendfile_on_a_third_mount_misses_a_running_append_that_a_read_has_shown`).

After appends that race, the size of a file that was open only for writing stayed short, so the next append's offset was wrong too. It is now raised before the first returns (`offset_of_a_lone_append_after_a_race`).

The offset of the racing append itself cannot be mended. It is the kernel's size from before the request, plus the count in our answer, which may not exceed what was sent. `SEEK_CUR` asks us nothing, and `fuse_dev_do_write` refuses `ERESTARTSYS`.
We tried setting it from outside, through a copy of the descriptor from `pidfd_getfd`. Set before the answer, it was overwritten 3 times of 3. Set after it, the program had read it first, 3 times of 3.
Only failing the append would be left, and racing appends are what a shared log is made of.

## Verdict
The offset of a racing append is impossible to mend. In Linux's source, `fuse_direct_write_iter` calls `generic_write_checks` with no request before it. `fuse_direct_io` adds our counts to that offset, and `fuse_file_llseek` asks nothing for `SEEK_CUR`.

The running append is open. `fuse_write_update_attr` raises the size only after our answer, so we tried to raise it before the commit. The last page was dropped, the kernel was made to ignore smaller attributes, and a fetch of the end waited for the write.
We did not keep that. Two mounts that appended and followed one file made a quarter as many appends. Beside a punch they stood still for a read lease, again and again, where no call had taken 0.1 s: the fetch waits for the write, that for the other mount, and that for our drop of the fetch's page.
The case still failed, at its first append. A third mount would have to do the same before each commit, with the same wait, so we know of nothing more to try.

## The offset is mended for ordinary calls
[A review](../review-of-the-rules.md) refuted the verdict above, and was right. Before it answers an append that has landed elsewhere, the mount now becomes the thread's tracer. The thread stops once Linux has stored its guess, the mount sets the offset through a copy of the descriptor, and lets go (`files/offsets.rs`).
That covers `write`, `writev` and `pwritev2`. While one such thread is stopped, later appends through that descriptor are treated alike, so that an old offset is never set over a newer one.

| Two mounts, 300 appends each | Wrong offsets before | Now | ms a call, before | Now |
|---|---:|---:|---:|---:|
| With no pause | 374 | 0 | 3.3 | 3.3 |
| About 40 a second each | 66 | 0 | 4.8 | 4.9 |

`offsets_of_racing_appends` failed before, and `offset_after_an_append_that_began_before_its_mount_had_heard` is no longer expected to fail.

## What is left, and why
The offset stays Linux's guess after a racing append by io_uring, or by a thread that we may not trace, as one under a debugger. And whoever shares the descriptor can see that guess until the append has returned.
Where Linux [loses a ring's position](../ring-positions.md#what-is-left), that needs no race, and to refuse it would fail every append by io_uring.

1. **Our answer cannot carry the offset.** It is the size that `generic_write_checks` took, plus our count, and a count above what was sent gives `EIO`.
2. **It can be set only between Linux's store and the program's look.** Set earlier it is overwritten, and set later it has been read: see above. No request, fault or lock of ours lies between `ksys_write`'s store and the return, or between `kiocb_done`'s and the completion. Only a tracer can stop a thread there unseen. A thread has one tracer at most, and a ring's worker never returns to its program. `SIGSTOP` would stop a job for its shell, and a tracer may swallow it.
3. **The call cannot be made again.** That too takes a tracer, and a ring's worker repeats nothing (`io_rw_should_reissue`, `io_wq_submit_work`).
4. **To fail it is no rare refusal.** It would be 61% and 10% of a ring's appends in the two rows above, and as many under `strace`. D34 promises that they land.
5. **The race cannot be prevented,** as [L12](L12-unseen-appends.md#why-the-last-case-stays) shows.

A `sendfile` that misses an append which has not returned breaks no promise: a read must see the writes that have returned.

## The freezer, tried
Point 2 is wrong: a frozen control group also stops a thread there, even a traced one. Under an emulated Linux 6.18 we moved a traced process into one while its append waited, let the mount answer, set the offset and moved it back. The program read the offset that we had set.

But another of its threads got `EINTR` from `epoll_wait`, with no signal. The process is also out of its own control group meanwhile, and so out of its limits and its scheduler's sight, and would stay frozen if the mount died. And a ring's worker posts its completion without passing that stop, by our reading.
We judge that worse than a wrong offset under a debugger, and did not build it. We did not run the refusal again, which point 4 has counted.

`offset_after_such_an_append_by_a_traced_thread` is expected to fail.

## The running append, tried again (U7)
Linux raises its size only after our answer, and `filemap_splice_read` ends at that size without a request. So between a write's commit and another kernel's catch-up, only the gate can stop `sendfile`. A mount hears of a write before others can see it only by a revocation, and only if it has the file's inode cached.
The gate must therefore be shut for a file from each revocation or own write until a catch-up that leaves the inode cached. The commit "Try sending reads to the gate whenever a write could show elsewhere first" does that.

| | Before | With it |
|---|--:|--:|
| Requests for 100 frames that are written beside reads of a texture | 1,703 | 2,202 |
| Requests of a mount that follows 200 synced lines | 1,205 | 1,205 |
| The two cases, beside an appender that never pauses | End in 10 s | Had not ended after 160 s |

We took that change back, with its hang untraced. It was a plain deadlock: the client is locked while it tells of a revocation, and the trial asked it for the file's cover just then.

The case `sendfile_misses_bytes_that_another_mount_has_read` now shows U7: a frozen third mount holds the write up after its commit. It also bounds what a fix can be. Two kernels cannot raise their sizes at one moment, and the first that does shows the bytes to its `sendfile`. So every other kernel's gate must be shut before that, in a round of its own ahead of each commit, and stay shut until that kernel has caught up. To make only `read` wait for the catch-up would leave one `sendfile` ahead of another.

## A fix that works, and its price (U7)
The commit "Try the gate for running writes again, without its deadlock" shuts the gate after the client's lock has gone. It passes that case. In four races of six seconds beside an appender that never pauses, `sendfile` and `copy_file_range` on the writer's mount and on a third missed bytes in 0 of 561 calls, against 36 of 592 before. We ran no other case with it.

So U7 can be mended. This is what it costs, on one mount with no other in sight. Each figure is from three runs in turn, with debug builds on an overloaded machine.

| | Today | With it |
|---|--:|--:|
| Turns of `pwrite` and `pread` in one file, each second | 15,000 to 18,200 | 4,100 to 5,500 |
| Cached reads of another file, beside an open `tmpfile` that was written once | 42,000 to 58,000 | 8,700 to 11,100 |
| The same by `sendfile` | 590,000 to 1,080,000 | 12,000 to 20,000 |
| The holder of a write lease of `F_SETLEASE` reads what it has written | Works | **`EPERM`** (W212) |
| A traced program copies what it has written, by `copy_file_range` | Works | **Fails** |

These are the known costs of [a shut gate](../read-gate.md), which today are paid only in a fault or by a follower of a log. Why any fix has them:

1. `sendfile` asks nothing, so only the gate can stop it.
2. When a write's bytes can first be read elsewhere, each kernel that has the file open must have them or be gated. The first that gets them shows them, so all others must be gated. To let the writer's own be that first is the earlier trial, which stood still beside a punch.
3. A writer does not learn in time that the file has been opened elsewhere. `Watched` holds no flush up, and goes only to a writer that buffers. So every write to a file that its own mount has open for reading must shut that file's gate.

A new round on the wire could mend point 3. The two errors and the slower turns would then be left for files that are open on two mounts. A catch-up in the background could end the cost beside a `tmpfile` that is no longer written. We built neither.

We took the fix back. It gives errors to programs that work today, to order two reads against a write that has not returned, which no promise does.

## The two further steps, built (U7)
[This patch](../scripts/gate-for-running-writes.patch) adds both to that fix. A write shuts its file's gate only if it lengthens the file and the shard has said that the file is open elsewhere, and a catch-up in the background opens the gate after it.
The first stands in for the round on the wire. It hears of an open too late to be sound, but gates no more than that round would, so a sound fix costs at least as much.

| | Today | With the patch |
|---|---|---|
| The three cases of U7, one run each | Two fail | All pass |
| The holder of a write lease reads what it has written, with no other mount in sight | Works | Works, where the first fix failed |
| The same, while another mount has the file open | Works | **`EPERM`** at the second line, in 3 runs of 3 |
| It reads what another mount has appended and synced | Works | **`EPERM`** at the first line, in 3 runs of 3 |

The writer's own gate could open before its answer, which would mend the third row for one thread. The last row cannot be mended: the reader's kernel hears of the next write only after others can read it, so its gate must stay shut for as long as the other mount may write. And Linux breaks the lease to ask us.
So the patch is not kept. The last three rows are the cases in `sizes/leases.py`, which any later attempt must pass.
