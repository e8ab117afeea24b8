# W403. The read gate did not shut beside a waiting read

## How it showed
An independent test of the core found it. On about four of ten mounts that were paused or cut off under something like `tail -f`, `sendfile` found another, synced file empty.

## Cause
Linux asks groups of one class in the order of their addresses. A read that waits for one group pins the next mark of its inode, its mount and its superblock. Where the files' group came first, that was the mount's ignore mark, and a pinned mark applies even after its removal.
This is inferred from the behaviour and from the fix. The kernel was not traced.

## Fix
The files' group gets a mark of its own on each mount, before the ignore mark. It does nothing, and is what such a read pins. It costs one system call whenever the gate opens.

Two other ways were considered, and not built:
- A lower class for the files' group would fix the order. But only the highest class may fail a read with any error but `EPERM`.
- Clearing the ignore mask takes a path, and the deputy has none.

## Another program's group
A read that waits in another program's group of the highest class pins that mark too. It pins only one of a mount's marks, so the gate now has two groups, and holds reads if either has lost its mark.
Each read at a shut gate is judged twice, which we did not time, and Linux's default of 128 groups allows 42 mounts in place of 64.

## What is left
Two such programs can pin both marks, if Linux happens to ask one before our two groups and one between them. Sixteen did so in three runs of three (`gate_stays_open_beside_reads_that_wait_for_many_programs`).
No number of groups ends that. Only adding a mark or changing a mask cannot be pinned away, and both take a path to an inode whose permissions Linux checks without asking us. We found three, and built none:

| Path | Why not |
|---|---|
| A descriptor that is kept while files are open | On a mount of its own it keeps the file system alive, so an `umount` just after the last `close` would return before anything is flushed. On the user's mount that `umount` would fail. A recent Linux does not wait for our answer to the last release, so we cannot let go in time |
| The side door | It waits for every sync, and a sync for the frozen mount. A healthy mount shuts its gate for every tailed log, on behalf of writers for which its own sync may be waiting |
| The mount point | Opening it, marking it and changing to it all ask the mount for the root's attributes |

## Why no mark can do it
This goes by `fs/notify/mark.c`.

1. `fsnotify_prepare_user_wait` takes a reference on the next mark of each kind, whichever group it belongs to.
2. `fsnotify_put_mark` takes a mark out of its object's list only with the last reference. Until then other reads meet it, with its ignore mask.
3. So removing an ignore mark shuts nothing while a read pins it. `FAN_MARK_FLUSH` is the one change that takes no path, and it only removes.
4. Groups are asked by class and then by address, and there are two classes that may hold reads. Another program's group can thus precede each of ours, however many we have.

A frozen mount's deputy is left with one source of a path: another process's descriptor, found in `/proc`. That search would have to end within an eighth of a read lease, and misses descriptors, so it is a guess.

## One more look
The mount point can probably be had with no request, against the table above. `setns` sets a working directory without checking it, so a task could clone the mount onto the root of a new namespace, enter that, and open the hidden root by its handle. We have not tried it, since it closes nothing.
A detached or covered mount has no mount point, which leaves the side door, and that waits for any `syncfs`. So both together would add a third condition to this bug, at the price of a namespace each time that the gate shuts.

A write clears an ignore mask that lacks `FAN_MARK_IGNORED_SURV_MODIFY`, pinned or not. But the deputy would need a descriptor to write through, and every write of a program would shut the gate.

## Tests
The cases `gate_of_a_frozen_mount_stays_open_beside_a_waiting_read` and `gate_of_a_cut_off_mount_stays_open_beside_a_waiting_read`, and `gate_stays_open_beside_a_read_that_waits_for_another_program`.
The second at first let nobody dial a server during the cut. On an overloaded machine a shard was taken over meanwhile, the healthy writer could not reach its successor, and the case never ended. Now only the mount that is cut off cannot dial.
