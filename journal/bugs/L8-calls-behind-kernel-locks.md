# L8: calls that waited for a lock of the kernel outlived an expiry

## How it showed
A review of commit 61f4243 found it. Eight renames began in one directory of a frozen mount. It expired, and when it woke, seven of them replaced its successor's synced files.

## Cause
Only the call that has the directory's lock has sent the mount anything. The others sent their first requests after the expiry, and counted as new. The test of this had been deleted, and the judge excused it.

## Fix
Before it fails any old request, the mount notes each thread of the machine that is in an uninterruptible sleep, with its system call. A request by path is old if its thread is still in that call.
That covers any lock, also the one that renames between directories share, which no call of the mount's own on one directory would pass.
[An earlier form of this](../old-nodes.md) took a thread's later, identical call for the old one. So a note now ends when its call fails, or is seen to be over.

A mount that cannot see its callers, as in a pid namespace of its own, goes through every lock itself before it fails any old request (`expiry/queues.rs`): by a notice for each inode, and by a rename of a name that is absent.
Where a lock is held, its thread joins the end of the queue, and another goes on. While that thread waits, each change under that lock fails, and so does a lookup there that finds something. The judge's excuse for such mounts is gone.

A thread that has been woken and has not run is in no queue. Seven kinds of call, each starved through an expiry, took effect after it. So a thread that wants a processor is noted too.
A note ends when its call fails, when the thread is found in another call or has run for 10 ms, or when it is found asleep and has no request in the kernel's queue. The passing of time ends none.

## What is left
**A starved caller that the mount cannot see** (`starved_calls_outlive_an_expiry_unseen`). We know of no fix. It is in no queue, so the mount's thread goes through the lock before it. When it runs, its request has
thread zero and no time, and is byte for byte that of a call which was made just then. The mount could only fail every unseen change for ever. No program can tell this from being starved just before its call, and one that relied on a lock [is stopped](L9-lost-locks.md) either way.

## Linux 6.19 to 7.0
There the notice takes no lock. A mount finds that out at its start, and then passes each lock by a `removexattr`, having reached the inode by its file handle, or without root by its path. That costs a few requests for each inode.
An inode that it cannot reach in either way is left out, and if the cluster keeps those requests waiting for 5 s, old calls are failed before the thread is in its queue. We could boot no such kernel, so `unseen_calls_outlive_an_expiry_where_notices_take_no_lock` has seccomp answer those notices as it would.
`unseen_calls_on_a_moved_file_outlive_the_expiry_of_a_users_mount` shows an inode that is left out, and is expected to fail.

## Cost
An expiry reads the state of every thread of the machine, and [calls wait or fail](H32-new-calls-after-an-expiry.md) until that is done. A thread that was running then, and begins a change before it has slept or run for 10 ms, fails once. If some caller may be unseen, it also sends a notice for each inode that the kernel has.
A new call that takes a lock ahead of the mount's thread fails with the old ones.

## Tests
The case `renames_behind_a_directorys_lock_outlive_an_expiry`. `calls::calls_that_waited_for_the_kernels_locks_through_an_expiry_change_nothing` is back, with renames between directories too, and with the lock in another process.
`calls::nor_do_they_on_a_mount_that_cannot_see_them` and the test that follows it are for unseen callers.
The case `starved_calls_outlive_an_expiry`. The judge's `a_truncate_by_path_is_old_although_another_call_held_its_path_through_the_expiry`.

## Attack
`calls_by_path_that_waited_through_an_expiry_fail_on_a_mount_that_cannot_see_them` held its lock itself, so its calls were refused for the lost lock whether or not they counted as old. Another user now holds it.

## Since then
What was left ended once [a mount served only callers that it can see](../seen-callers.md), and `expiry/queues.rs` went with it. The 10 ms went too: `call_that_runs_for_long_outlives_an_expiry` showed that they prove nothing. `unseen_caller_is_served` is the test of the refusal. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
