# W202, W203, W205 and W112. The kernel acts on the inode that it has looked up

## How it showed
One mount renamed `staged` to `current` just as another moved `current` aside. Both succeeded, and the first then listed the old directory as empty, for as long as anything kept it in use (W202).
So it did after an `rmdir` that was lost with three servers (W203). A `stat` in a renamed directory could give `ESTALE` (W205), and `getcwd` lagged behind a process's own `rename` (W112).
The same race left a file with a link count of zero, so that `link` gave `ENOENT`.

## Cause
A request to remove or rename has only names. When we report success, Linux marks the directory that it found as dead, takes a link from the file that it found, and moves the dentry that it found.
The client looked the names up again, and acted on whatever had them by then. Nor did the mount know what the kernel had found, so after a rename it took every directory that might have had the old name to be at the new one. That was W205 and W112.

## Options
| Option | Verdict |
|---|---|
| Give a directory a new node once the kernel may have marked it | It mends paths, but whoever works in the live directory still finds it empty. Kept for lost removals alone |
| Refuse with `ESTALE` if the names lead elsewhere | Linux starts again once. Beside a mount that keeps exchanging the name, the second try can lose too, and the program gets the error |
| Have the shard keep the name between the two tries | A starved caller would hold up every other mount, or lose its turn |
| Make the change, answer `ESTALE`, and pretend in the second try | That try can fail in its walk, and then a change that was made is reported as failed |
| Always show a stand-in of what is removed | A cached name is not asked for, and a failed `rmdir` would detach what is mounted below |
| `ESTALE` once, and a stand-in in the second try | Chosen. The first try costs nothing, and the second cannot be wrong |

Only the last was built. It is in `ledger/held.rs`. The ledger keeps what each thread was told of its last two names. Under the directory's lock the kernel has either that, or a name with a timeout.
If the two disagree, or the name is in doubt, the call starts again. A rename that would move a second copy of a directory starts again too, and its walk is held until the real copy is in place.
If the source changes in the second try as well, the rename is made, both inodes lose their cached attributes, and the watch moves them.

The same record says whether a rename's target may be its own source ([W40](W40-two-winners-of-a-rename.md)). So the list of left names went, with its chore, the count of doubles that were due, and the reading of a caller's path from its memory.

## What went wrong on the way
- We first believed a doubtful name's last node. The model of the kernel, which now checks the ledger's belief at every rename, refuted that at seed 1223: a batch of doubtful names keeps one node for each name. It has passed 6,000 seeds since.
- The second try was forgotten when a lookup found its first name absent. With `a/x` renamed to `b/x`, that was the absent target, and the program got `ESTALE`. The shuffles found it within 23 rounds on each of four seeds.
- A mount could confirm another's rename between our answer to its own lookup and the kernel's taking that in. It now passes the parent's lock first.
- No record can say whether a dentry is still hashed. A revalidation that finds the old name absent drops the dentry whenever its thread runs, even if that has been moved to its new name by then.
  `getcwd` then failed for good, on five of eight seeds. The watch now believes `/proc`, which shows it, and looks the name up again.
- A rename onto itself, by one path through a stand-in and one through the real parent, does nothing at the shard, but the kernel marked its target as dead. That was our reading of two more failed seeds, and none has failed since it counts as a mismatch.
- A `chdir` could end in a stand-in, where `getcwd` fails for good. It starts again once too.

## Cost
One run each, with witnesses, on a machine that was running the whole test suite, against e4e4725c. So other changes are in these figures too.

| | Before | After |
|---|---:|---:|
| `rmdir`, which now ends with a `CatchUp` | 975 µs | 1,421 µs |
| Renames in 6 s, by six processes on three mounts onto one name | 2,770 | 1,348 |

No call failed in either. Nearly every one of those renames loses a race, and so is made twice. The first try could go ahead when the inode that the kernel holds has no name left; that has not been tried.

## What is left
Linux never clears its mark. After a lost removal, paths lead to the new node, but descriptors and working directories on the mount that made it keep the old one.
They used to show a live directory that was empty. Now the old node's attributes are refused with `ESTALE` once the directory is back, and `fstat`, `opendir`, `fdopendir` and every name in it need those.

A bare `getdents` on a descriptor from before the removal sends no request (`iterate_dir`), and gets `ENOENT`, which glibc's `readdir` takes for the end. So a stream that was rewound after the loss found a live directory empty.
We took it that Linux asks nobody. But it asks fanotify before it looks at its mark. While a directory that this mount has removed is open, its listings now come to [the gate on reads](../read-gate.md). They pass if it is still gone, and otherwise get `EIO`, or `EPERM` before Linux 6.14.

| Other option | Why not |
|---|---|
| Store every `rmdir` before answering, or those of open directories | It costs a write to the store, for a change that D13 lets be lost. And a process that works there can open it afterwards |
| Have the kernel remove a stand-in | inotify would not tell of the removal, and every such `rmdir` would be made twice |

The gate's keeper opens what it guards, and its made-up attributes were always a regular file's. Linux then took the directory for a bad inode, and our first try failed every call on it.

A caller that does not start again, such as the kernel's NFS server, gets the `ESTALE` of a race.

## Tests
The cases in `names/removals.py` failed in their first six rounds before the fix. `names/shuffles.py` has six processes on three mounts rename, exchange, remove, make and enter eight paths at random.
Then each must list, create, find its parent and give its path as a fourth mount does.
After the last fix, 36 seeds passed 920 rounds of 150 calls, half with witnesses and buffered names. The test that is kept runs three rounds.
