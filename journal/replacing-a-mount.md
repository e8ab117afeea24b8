# Replacing a mount under a render

## The problem
Every fix to the client meant draining 4,000 nodes. A trial as a studio would make it proposed a design: mount the new process beneath the old one (`MOVE_MOUNT_BENEATH`), detach the old one, and let it serve its open files.

## Where the old mount goes
| Option | Verdict |
|---|---|
| Pass `/dev/fuse` on | Programs would notice nothing. But the new process would need the whole state of the old one, across releases. Not built |
| Beneath, and detach the old one | Not built. Linux then calls every working directory in it unreachable, so `getcwd` fails and `/proc/self/fd` gives paths without the mount point. It also disconnects the mounts that lay in it, so a relative path reaches the directory beneath. And it needs Linux 6.5 |
| **On top** | Chosen. Paths stay true, `..` leads into the new mount, and all kernels take it |

[An earlier entry](bugs/L1006-restart-uncovers-the-disk.md) says that a covered mount cannot be detached. No call names it, but an unmount that propagates removes whatever lies at that spot of each peer, and lets a cover slide down.
So `retire.rs` clones the parent, puts a tmpfs on the clone while that is private, joins it to the parent's peers (`MOVE_MOUNT_SET_GROUP`, Linux 5.15), and unmounts the tmpfs. Linux answers `EBUSY` while anybody uses the old mount, so nothing rests on a guess.
A parent that is not shared is so for two system calls. We tried this with tmpfs alone before we built it. It also removes the dead mount that a kernel before 6.5 used to keep.

- Each try copies the namespace, so `/proc` is searched first, and a user that is found is then watched alone.
- A mount in the middle of three has a covered parent. The link of that parent's user, and the root's file handle, lead to it.
- A mount with others in it is passed over by such an unmount, so those would have to go first, and only `/proc` can say when. We first did that, after making the old mount read-only. An independent test then got `ENOENT` and `EROFS` in tasks that `/proc` had not shown: a chain of short steps, and a process whose first thread had ended (W1683). Such a mount now stays until its path is unmounted.

## Two processes, one path
Programs take the two for one file system, so whatever covers a whole mount must cover both.

| Option for syncs and stamps | Verdict |
|---|---|
| `baton run` asks each | It misses `syncfs`, and a mount that came and went during the task |
| Each syncs the other through its loop device | That waits for `s_umount`, which a sync holds, so two syncs would wait for each other. Not built |
| **A socket for each in one folder** | Chosen. All give one stamp, so `baton run` did not change. One that ends leaves its last stamp, and a deaf socket is a death |

A mount used to learn once, at its start, whether another shares its place. It now follows that, so it evicts a predecessor that dies later, and its syncs stop asking every shard once it is alone.

## Mappings that span both
We expected to have to refuse SQLite's WAL mode. But pages that can be stored into are lent to one mount at a time, so two writable mappings were one memory already: four processes on two mounts made 193 commits and 139 reads, and none was stale.
A reader without write access did miss stores, since it borrows nothing. The shard already tells a machine's mounts of each other's lent pages, so while a place is shared, such a reader borrows too.
Its pages are then marked like a writer's, so a crash of its mount makes the file count as incomplete. A mount whose credential cannot write cannot borrow, but then its twin had the same one, as a rule.

## One file with two devices (L1680)
An independent test found that `cp frame /film/shot/`, typed in an old working directory, emptied the frame, and `mv` removed it. Both tell that two paths are one file by `st_dev`, which we cannot choose.

| Option | Verdict |
|---|---|
| Move working directories to the new mount, as a tracer | It would end most `EXDEV`s too, but interrupts every program's calls, and misses open directories. Not built |
| Refuse a caller that has the file open through the other mount | `mv` has not. Not built |
| **Refuse a thread to which `stat` has shown both devices** | Chosen. That is the very wrong answer on which it acts. The mounts share a table of such sights, which costs a `stat` two calls while a place is shared |

A script that compares in one process and removes in another, as `rsync --remove-source-files` does, is not guarded.

## The night
`scripts/check-healing --faults replace` on two nodes rendered 378 frames through 11 replacements, and no attempt failed.
With kills, freezes and evictions among them, 12 tasks exited with 75 for nothing: a mount that had once lost a write ends with an error, and we had taken that for a death. It now leaves the stamp of its last flush.

## Release 0.2.1
Its syncs would not cover the new process, its lost writes have no marks, and its readers would not borrow. None of that can be mended from outside, so the command refuses it.

## What is left
- **A walk that keeps to one file system skips what it meets after a replacement, and succeeds (W1684).** An independent test saw `cp -ax` copy 8 of 480 files. `fuse_fillattr` takes `st_dev` from the superblock, and ignores our answer. A superblock has it from its block device, and a second mount of that device gets the first one's connection (`get_tree_bdev`). So two connections cannot show one device. To fail the `stat` instead would fail every running task, since nothing tells us which caller compares. Only passing `/dev/fuse` on would end it.
- `EXDEV` between an old working directory and a new path, and all that Linux keeps for each inode by itself. Only passing `/dev/fuse` on would end those.
- A lock on a directory stops a replacement, but one that is taken later through the old mount does not hold against the new one (K36).
- An old process with mounts in it stays, with three of the machine's groups of fanotify.
- The unit's reload has not run under a real systemd.

## The package does not replace by itself
Its upgrade first did. With W1684 and the rest of L1680 open, that was no safe default, so the operator runs `replace-mounts`.

## What passing `/dev/fuse` on would take
It would keep one superblock, and so end W1684, L1680, `EXDEV`, the shared memory's turns, `retire.rs` and `succession.rs`. Nothing of it is built.

1. **A pause.** The old process stops reading requests and finishes those in hand. One that waits for a lock or an outage must be passed on by its number, or the handover given up.
2. **What the kernel names,** in a form that is pinned across releases: each node with its id and count of lookups, each open file and listing with its flags, and the nodes of snapshots. What the kernel caches can be revoked first, and need not travel.
3. **No dirty state.** All writes are flushed and all lent pages taken back, so no originals travel. Faults wait meanwhile.
4. **The session.** Its holds and locks must go on, so either the new process continues that session and its numbers, or the shards learn to pass holds to another. Its losses and its stamp go along.
5. **The descriptors:** the connection, the loop device, three groups of fanotify, the register of locks, and on old kernels the sentinel's file system.
6. **The side processes.** The old watchdog aborts the connection when its parent ends, so it must stand down only after the new one is posted.

Until the new process has confirmed, the old one must be able to read on. The fourth step is a protocol, and wants a model first.
