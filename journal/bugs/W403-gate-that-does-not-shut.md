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

## What is left
A read that waits in another program's group of the highest class pins that mark too. `gate_stays_open_beside_a_read_that_waits_for_another_program` shows it, and is expected to fail.
By our reading a read may also meet the ignore mark between its creation and its mask, and then be held.

Two fixes were worked out, and neither was built:
- To shut the gate by adding a mark needs a path. The deputy has only the side door, which waits for every sync, and so for the frozen mount.
- A waiting read pins only one of a mount's marks, so a second group for the mount's gate would withstand one such program. Each read at a shut gate would be judged twice, and Linux's default of 128 groups would allow 42 mounts in place of 64. This is the one to try.

## Tests
The cases `gate_of_a_frozen_mount_stays_open_beside_a_waiting_read` and `gate_of_a_cut_off_mount_stays_open_beside_a_waiting_read`.
The second at first let nobody dial a server during the cut. On an overloaded machine a shard was taken over meanwhile, the healthy writer could not reach its successor, and the case never ended. Now only the mount that is cut off cannot dial.
