# Mirrors, and what has changed between two snapshots

## The problem
A backup was `rsync` from a snapshot. It looked at 4,200 names a second, which is five days for two billion, and needed a POSIX file system at the other end.
The target was 1,000 changed files among ten million in under 30 s, with time and bytes that follow the change.

## Finding what has changed
The roofline is the changed directories: about a thousand heads to load, and their ancestors. Anything that visits all 100,000 directories is a hundred times that, and twenty thousand times at two billion files.

| Option | Why not |
|---|---|
| Walk every directory, and filter by stamps in the shard | It grows with the tree. At the speed of `fsck` it takes 20 to 45 s for ten million |
| A newest era in each head, raised along the birth path | Each first change in an era becomes a write to every ancestor, across shards. It needs a new level, and snapshots from before that level would need a second way |
| A log of changes for each volume | More to store, trim and move, and every volume pays for it |
| **The lists of homes to prune** | Chosen |

Shards already list, for each snapshot, the homes in which it keeps something, so as to free its space. A home that the older snapshot has cannot change without replacing a value that this snapshot keeps, since even a create rewrites its directory's inode.
So those lists, with the marks that bound them, are an index of changes, and have been one since level 15. Nothing new is stored, and no write pays.

The lists shift while they are read: pruning relists homes, crowded lists turn entries into marks, and moves carry them away. Fetching each shard's list would race with all three.
Instead a home is asked which of its children may have changed, and answers in one step from the lists, its marks, and the subtrees that other shards own. That is right at every instant.

**New directories** keep nothing, so they are in no list.

| Option | Why not |
|---|---|
| Follow new names | It leaves the order of ids, so resuming needs a stored frontier and a set of finished homes. `changes` does it, since it needs paths and does not resume |
| Ask each unlisted child whether the older snapshot has it | A farm that renders into `tmp/task` and renames the frame away leaves a home without a directory for every task. All would be visited in every run |
| A mark for each birth | A new stored thing, and a flag that says since when it can be trusted |
| **The mirror notes which children it has seen** | Chosen. The notes lie beside the parent's other keys, so they cost no read of their own |

**Inside a home,** stamps and past keys give the exact difference. If the directory's inode has not changed, nothing was added, and only past keys are read. Otherwise all its names and inodes are stepped over in the shard, since names are in order of hash.
That is the part that still grows: 1,000 changes in one directory of a million took 3.5 to 4.7 s.

The simulator compares these answers with whole pictures of two snapshots, in every run with snapshots, among moves, deletions and lists with room for 0, 3 or 16,384 homes.

## The format
| Option | Why not |
|---|---|
| A manifest for each directory, in a tree of paths, as restic has | An inode does not know its names. A changed file that was renamed out of its birthplace, or has hard links, could be placed only by a walk. One change in a huge directory rewrites its manifest |
| A copy of the shards' own pages and blocks | It would be no moment's tree without the logs, and would tie mirrors to levels |
| A chain of deltas | A restore reads the whole chain, and expiry must merge it |
| Objects named by their hashes | Two trees can then share an object again after it has died, so freeing takes a walk of everything, and a lock against a run that is about to reuse it |
| **A copy-on-write tree by id, with objects named by batch** | Chosen |

With it an object lives in one unbroken run of trees. What only one snapshot has is what is newer than the snapshot before it and is not in the one after, and finding that costs only their difference. The same routine frees the tree that each batch supersedes.
Nothing that is garbage comes back, so a run that wakes after a week can delete what it likes. No lease or timer is needed, and the later of two runs simply takes the head.

Nothing is listed either, which on RADOS reads the whole pool. A killed batch's numbers have gaps of at most the writes that were under way, so its end is found by probing.

A window's new bytes are one object, and each piece remembers the hash of the block that it came from. So 20 KB written into a large file copy 20 KB, and a run that has lost its base reads inodes again but no data.
A leaf has 64 KiB. With 256 KiB there would be a quarter of the objects, but each changed file would cost four times the bytes. We did not measure that.

`restore` is `import` with another source, behind a trait. It thereby has its resuming, staging, hard links and verification.

## Inode numbers in snapshots (P1106)
Each era shifted all numbers, so `tar` and restic took every file for new.

| Option | Why not |
|---|---|
| The same numbers in all snapshots | They share a device, so `diff -r` of two snapshots would take their directories for the same, and `cp -a` would link different versions |
| A number for each version of a file | Right for files, but `tar` goes by directories, which would need to be equal for it and different for `diff` |
| A mount of one snapshot with the true numbers | A new kind of root in the mount, and a mount for each backup |
| **Shift by the snapshot's name** | Chosen. Two that exist at once differ, and restic needs the same path each night anyway |

Writing the recipe showed a loss that is not ours: `tar` notes when it began, so a file that was changed between the snapshot and then is in no archive. The recipe sets that time back.

## Figures
`scripts/time-mirror`, with three servers, three keepers, a mount and the command on three cores of a machine with a load of 100 to 500. Store and mirror were in memory, and the servers started cold before each round.
Three rounds each, with 100 files a directory unless it says otherwise.

| Seconds (the command's processor time) | A million files | Ten million | A million in one directory |
|---|---|---|---|
| The first copy | 7.9 (4.4) | 125 (49) | 7.5 (3.8) |
| No change | 0.04 | 0.06 | 0.06 |
| 1,000 changed files | 1.2, 1.3, 1.5 (1.4) | 4.1, 2.2, 1.8 (1.9) | 3.5, 3.8, 4.7 (1.4) |
| MB that those wrote, of which 15 are the files' | 31 | 36 | |
| `changes` | 0.2 to 0.3 | 0.5 to 0.9 | 1.8 to 3.9 |
| `restore --verify` of nine snapshots | 1.8 | 8.8 | 2.1 |
| `restore` | 28 (16) | 280 (172) | 93 (127) |
| The most memory, GB | 0.8 | 1.3 | 0.7 |

The restored trees of a million and of ten million files were equal to their snapshots, by `find` and `cksum` through a mount. The last column's `restore` is from before the first mend below. Its trees were not compared, since `find` in a snapshot's directory of a million names had not ended after five minutes. One of 22,000 names was equal.
One file of 600 MiB, through TLS and a gateway, was mirrored in 2.8 s and restored in 3.8 s.

## What went wrong
- `restore` of one huge directory took eight times the processor time of the same files in small ones. Names come in order of hash, so nearly each read another leaf of inodes. Each 65,536 names are now put into the order of their inodes first. That took it from 127 s of processor time to 36 s, although the second run was of a debug build.
- `--no-snapshot` promised that a read-only credential would do, and asked for the cluster's level, which takes an admin's.
- A test counted files in a directory store after a kill, and found nine too many. They were the store's own drafts, which only a listing removes, and a mirror makes none.
- An independent test found that one lost block stopped a volume's mirror for good (H1605): every run resumed the snapshot that had the file, also after its removal. Skipping that snapshot would not do, since the next has the file too.
  So the piece is stored as lost, the run fails after it has done all else, and later runs try that file again. Nothing expires meanwhile, since an older snapshot may have the last good version, and a source that has lost everything must not push the good snapshots out.
- The same test broke the recipe with `rsync` three ways. Given a path below a directory that had become a symbolic link, `rsync` followed the link and made a real directory (W1604). It failed on paths below a removed directory (P1607), and parted a hard link of which only one name lay under a renamed directory (W1608).
  So `--null` names only the top of what has gone, and all names of such a file. It also found that a run expired snapshots only at its start and end, and so could fill a small store in between (P1606).
