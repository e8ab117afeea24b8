# H23: a mount that was killed with its watchdog left its callers stuck

## How it showed
A review of commit 61f4243 found it. Under Linux 6.1, a mount and its watchdog were killed during an outage. Twenty seconds later a `stat` had neither failed nor returned.

## Cause
A thread that sent a notice was waiting, beyond the reach of any signal, for a page that one of the mount's unanswered reads had locked. It shared the process's descriptors, so the connection stayed open.

## Fix
On such kernels, notices that can block are written by couriers: threads whose only descriptor is a clone of the connection. The process's own descriptor then closes at its death, which fails the requests that it had read.
That frees the courier, and the connection ends.

**It is fixed in part.** A courier that waits for a request which had not been read stays stuck. Whoever writes a notice keeps the connection open.

## Cost
On those kernels, and on a mount without a loop device, each such notice passes between two threads, and a waiting one holds two.

## Tests
The case `mount_killed_with_its_watchdog_hangs_its_callers`, under Linux 6.1.
`dead_mounts_callers_wait_for_a_watchdog_that_cannot_run` is expected to fail on any kernel. A tracer holds the watchdog there, in place of a frozen control group.

## Attack
`mount_killed_with_its_watchdog_and_an_unread_request` shows what is left, under Linux 6.1: a page is read ahead while the mount is stopped, and the courier goes on to wait for that.

`fuse_dev_release` fails unread requests only when the last descriptor of the connection goes, a notice keeps its descriptor until it returns, and its wait for a page ignores signals.
Linux can lock a page and queue its read at any time, also while the mount is stopped, and we know of no other way to take a mapped page from another process.

The first case still failed about half the time on busy cores. A thread that shared our descriptors was in a call on the mount itself, whose request for the root's attributes had been read and was waiting for the cluster.
Looks at sizes and errands are now made by a thread that has none of our descriptors, which costs the start of a thread for each. With four mounts killed at once, three hung in each of two runs before, and none in two runs after.
The side door needs the connection's descriptor, so its calls still share them. So do the few that are made at a mount's start, at an expiry and after a failed sync.

The tasks of [the deputy](W22-frozen-mount.md) brought the hang to every kernel: they outlived it, and nothing killed them. They now die with it (`tasks_outlive_their_deputy`). On 6.1 they can still be stuck as a courier is, if the mount alone was frozen.

## An abort without a survivor
We tried one, on 6.1. One thread calls `writev` on the connection's `abort` file with a vector in a page of a `userfaultfd`, and so sleeps with the lock of that file's position, until it is killed. A second calls `write`, and waits for that lock, which no signal interrupts.
When both are killed, the second goes on and aborts the connection. **That freed the callers, but we did not keep it.** The control group of such a process can no longer be frozen, so a container could not be paused. A thread would sleep in the state `D` for the mount's whole life,
which counts as load and as a hung task. And it takes a `userfaultfd` for the kernel's own faults, which needs a privilege that containers seldom have. We know of nothing else to try. `umount -f` frees the callers.

## An abort by systemd
We weighed an `ExecStopPost` that aborts the connection, and did not build it. A stuck courier is a thread of the mount, so the process does not end, and systemd would not learn of its death. Where the process does end, the command would race with
the watchdog, whose drops of pages must come before the abort ([W90](W90-pages-of-a-dead-mount.md)). The unit already spares the watchdog, with `KillMode=process`.
