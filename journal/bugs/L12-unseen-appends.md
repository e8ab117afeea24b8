# L12. `RWF_APPEND` overwrote synced appends

## How it showed
A review of commit 61f4243 found it. By io_uring, or in a pid namespace, such writes replaced over 180 of 200 records that another mount had appended and synced.

## Cause
The request is that of a plain write at the kernel's size, and flags that the mount could not see were taken to be absent. A sole writer did not look at all, though another mount could append before its write was made.

## Fix
A write that may be either is made under the right to buffer. It fails with `EINTR` if it would replace bytes, and the kernel is first given the true size, so that the next try is in no doubt.
A sole writer's write at the end is made only within the tenure in which it found that end.

## Cost
A plain write by such a caller can fail with `EINTR`, if it replaces bytes that another mount has just added at that very offset. Such callers on two mounts that lengthen one file pass the right to buffer back and forth.
The independent check met that once in 123,620 calls, and now makes such a write again, as it does such an `ftruncate`.

## Tests
The cases `append_by_io_uring_overwrites_synced_appends` and `append_in_a_container_overwrites_synced_appends`.

## Attack
With no race at all, 93 of 1,000 plain writes by io_uring failed with `EINTR` when two mounts took turns, and 106 of 800 plain writes in a pid namespace. The mount had raised the kernel's size, but had not yet proved that
no call still had the old one. It now passes the inode's lock before the other mount's write returns, unless a call of its own has that lock, and waits 0.25 s at most. None of 1,000 failed then (`plain_write_by_io_uring_fails_with_no_race`).

## Reading the flags
That left a write that begins before its mount has heard. If its offset is not the file's end, the mount now looks for it among the arguments of `io_submit`, or the entries of the caller's rings. It believes the entries that hold
these very bytes, if they agree and one is for this file. That costs a look through the caller's mappings and rings, only in such a race.
`plain_write_by_io_uring_gets_eintr`, `append_by_io_uring_lands_in_a_hole` and `submitted_writes_land_right_before_their_mount_has_heard` failed before, and pass now.

A ring's vector may be used again as soon as it is submitted. An append's entry then no longer led to its bytes, a plain entry with the same buffer was believed, and 100 synced bytes were overwritten.
Now nothing is believed while any entry with a vector, which may be for this file, has the other flag (`append_by_io_uring_is_taken_for_another_entry`).
An entry that has been used again can still be mistaken for one with the same bytes, in a program that makes both kinds of write to one file.

The later pieces of an unseen `RWF_APPEND` of 30 MiB overwrote a byte that another mount had appended and synced meanwhile, since their offsets were not the kernel's size (`long_unseen_append_overwrites_another`).
A piece that follows one of 256 KiB or more which may have been an append is now in the same doubt, so the call ends with a short count where it would replace bytes. A plain write of such a caller can get `EINTR` there once.

## Small buffers, and holes
Linux also cuts a call after 256 buffers, however small. If another mount's append raised the kernel's size while the first piece was in hand, the second was taken for a plain write, and overwrote that append
(`unseen_append_of_small_buffers_overwrites_another`). Now any piece that may have been cut passes its doubt on, but only until the inode's lock shows that its call has returned.
So writers that take turns do not fail (`unseen_writes_fail_though_they_take_turns`).

A write in doubt was made if it met a hole or lay beyond the end, which was a guess. Now it fails unless its offset is the file's end (`unseen_append_lands_in_a_hole`, `unseen_writes_land_right_when_they_are_made_again`).

That harmed honest programs. When two mounts each wrote their own part of a new file at once, the unseen write at its start failed more often than not (`unseen_write_of_a_first_stripe_fails`).
Such a write is now made if its bytes lie in a hole inside the file, and the file's cover has been unbroken since before the call. That is no guess. The change that made the hole waits for this mount, so it had not returned when the call began,
and an append that had come just before it would have left the same file.

That argument failed where the change had stopped waiting, after a read lease. Behind a starved `chmod`, an append then landed in a hole that had been synced before it began (`unseen_append_behind_a_starved_chmod_lands_in_a_hole`).
A catch-up that takes half a read lease now counts as a break in the cover. A mount without file handles cannot wait for such a `chmod`, so by our reading it can still happen there. Only a hole is ever filled, so nothing is lost.
Of 1,296 appends after six kinds of change, through pauses, outages and moves, each landed at the end. Of 6,900 that raced with another mount's appends and extensions, none replaced a byte or landed in an older hole.
With that break in the cover, 46 unseen writes of a first stripe were all made at once, six of them on a mount that had been paused for 0.5 or 1.3 s.

SQLite on two mounts, one of which could not see it, never failed. Writers that took turns got `EINTR` in up to 38 of 5,900 changes, if other threads kept changing the same files' modes and links.
We have not traced that. A call that has the inode's lock keeps the mount from ruling old sizes out.

## What cannot be mended
A caller that the mount cannot see shows no flags, nor does an entry that has been used again, and a registered file does not say which it is. `generic_write_checks` turns an append into a write at the kernel's size, and `fuse_write_flags`
passes on only the descriptor's flags and those of a sync. So the two calls send the same request, and have different right outcomes. Nor can we have Linux make the call again: `fuse_dev_do_write` refuses `ERESTARTSYS`.
So the write fails, and `unseen_plain_write_gets_eintr` is expected to fail.

## Verdict
No unseen append overwrites bytes, unless its ring shows a plain entry with the same bytes. Nor does it land in a hole that was made before it began, but for that `chmod`. The `EINTR` is impossible to avoid.
Beyond a new end the write is still made where the kernel cannot be given a smaller size meanwhile, since every further try would fail too: for a write through
the page cache (`fuse_perform_write` sets `FUSE_I_SIZE_UNSTABLE`). That leaves a gap, and loses nothing. Left to try: to believe no ring, which would give `EINTR` to every racing write by io_uring.

The other rests have cases that are expected to fail: `append_by_io_uring_whose_entry_is_used_again_is_taken_for_another`, `unseen_append_lands_in_a_hole_on_a_mount_without_file_handles` and `unseen_writes_that_take_turns_fail_beside_a_chmod`.

## Believing no ring
A ring's entry was evidence only as long as the program left it alone, so the mount no longer reads it. A write by io_uring that may be an append, and is not at the file's end, gets `EINTR` and changes nothing
(`racing_write_by_io_uring_fails_once_and_changes_nothing`). So does one through the page cache beyond a new end, which used to leave a gap. The kernel is given the smaller size once that call has ended.
A thread stays in `io_submit`, so libaio's flags are still read. They count only if all of the call's writes agree, which needs no comparing of bytes.

Looking at `RWF_NOAPPEND` again, we found it ignored in two more cases: by io_uring at any offset, and by any call at exactly the old end. Both are heeded now (`write_that_overrides_o_append_is_appended`).
With `O_DIRECT` a ring's write is made by the program's own thread on its way back from some other call, whose flags the mount would have read. The stack now rules that out.

One case is left: `RWF_NOAPPEND` by io_uring, through an `O_APPEND` descriptor, at exactly the old end, while another mount appends. Its request is that of a plain racing append, so the only other answer is to fail all of those, and with them every log that Node.js shares.
We looked for a restart, since a second try of an append would take the new size and this one would not. io_uring makes one after a short count or `EAGAIN`, but not in a worker (`io_wq_submit_work`), and workers make these writes.

## Why the last case stays
[A review](../review-of-the-rules.md) proposed to fail every racing write of a ring through `O_APPEND`. We checked each step against the source of Linux 6.12.

1. **The two calls look alike.** `fuse_write_flags` sends the descriptor's flags and those of a sync, and both have the old end as their offset. The flag is only in the worker's `kiocb`. A worker shows no arguments, its stack is the same for both, and the ring's entry is the program's again.
2. **No second try tells them apart.** `io_rw_should_reissue` is false in a worker, and `io_wq_submit_work` ends the request on `EAGAIN`, so any error of ours reaches the program.
3. **So both succeed or both fail, and failing is not rare.** Two mounts made 300 appends each by io_uring. With no pause 367 of 600 would have failed, and at about 40 a second each 57. Only libuv repeats such a write. Any other program would lose those lines of a shared log, against D34.
   D19 allows an error for a call that cannot be placed, but such refusals must be rare, and this one would be the usual outcome of a common call.
4. **The race cannot be prevented by a wait.** From `fuse_dio_lock` to `generic_write_checks` an append asks us nothing, and fanotify has no event before a write to FUSE. So two mounts can fix the same offset before either hears of its call.
   Only the inode's lock comes earlier. All mounts but one would have to keep that locked for as long as a file is open for appending, and pass the turn round for ever, since nothing announces a waiter.
   `fsync`, `close`, `unlink` and `rename` take that lock too, in a sleep that no signal ends. Behind a cut-off mount they would wait without bound and could not be killed, against D19.

What the mount does is right for the plain append. The other write keeps its bytes, overwrites nothing, and lands after the other mount's record instead of on it.

## Failing them, tried
We built the refusal, and had two mounts append 300 lines each to one log, with Node.js 20.20 and `UV_USE_IO_URING=1`.

| A racing append gets | Lines left by `FileHandle.write` | By `createWriteStream`, one every 5 ms |
|---|---:|---|
| `EINTR` | 435 | 300, and one program died |
| `EOPNOTSUPP` | 395 | 300, and one program died |
| The true end, as now | 600 | 600 |

So we were wrong above that libuv repeats such a write. The case stays open, and `noappend_by_io_uring_at_the_old_end_is_appended` is expected to fail.
