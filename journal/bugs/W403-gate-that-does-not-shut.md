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
Two more ways to pin that mark follow from the same reasoning. Neither has been seen or tried. A read may wait in another program's group of the highest class. Or it may meet the ignore mark in the instant between its creation and its mask, and then be held.

## Tests
The cases `gate_of_a_frozen_mount_stays_open_beside_a_waiting_read` and `gate_of_a_cut_off_mount_stays_open_beside_a_waiting_read`.
The second at first let nobody dial a server during the cut. On an overloaded machine a shard was taken over meanwhile, the healthy writer could not reach its successor, and the case never ended. Now only the mount that is cut off cannot dial.
