# What a mount's first task waits for

## The problem
With no warm-up, the night's slowest tasks are the mounts' first. We traced those with `BATON_LOG=baton_mount=trace`, which logs each request that waits. The machine was very busy, so we went by counts.
[Trees and packs](packs.md) have an entry of their own.

## Dialling
A mount now dials every shard and gateway when it starts. Those links take no lease, and are not dialled again until they are used. We did not time this by itself.
It showed that `baton clients` could name an old credential, remembered by a shard that the mount no longer used. It now names the newest.

## Directories that have just been filled
We had expected blocks to matter most. But the worst first task made about 150 single lookups. Its software had been installed less than a second before, so no directory was listed whole, and absent names were not granted. `ls -l` behind a writer met the same rule.

A shorter wait for all would list a directory of frames between any two tasks, and revoke it at once. So a run of changes now counts as over when it has paused for three times its longest gap, and at least 125 ms. And 64 single lookups with no change between them earn a listing at once.

A directory with over 1 MiB of small files also sent the same first files whenever its data was asked for. It now begins at the file that is wanted, and the client keeps the earlier parts.

| Packets that the reading mount sent | Before | With trees | With these too |
|---|---:|---:|---:|
| `ls -l` of 3,000 new files | 670 | 440 | 3 |
| `find` in a new copy of `/usr/include/linux` | 47 | 14 | 37 |
| `diff -r` of it | 312 | 308 | 122 |

Each is one run. The first two rows depend on how soon the reader follows the writer.
What is left of `ls -l` is two requests of the kernel for each file. We take them for its label and its ACL. A file system without extended attributes is asked for neither.

## Blocks
The second wait in a directory used to fetch its other small files, but only into a sixteenth of the free cache. So a mount whose cache had once been full never guessed again, and each directory cost two waits.

Guesses are now paid for out of a credit, which starts at a third of the cache. A wait earns 256 KiB, and a guess that is used earned three times its size, [later only its own](round-trips-of-a-task.md#the-credit-for-guessed-blocks). The second wait under one parent also fetches the small files of the sibling directories. Those stop if one takes over 50 ms, which spares a busy gateway.

At first each directory was offered only once. A trace then showed a task that waited for most of its textures, as it would if one slow guess had ended the rest for good. A directory is now offered again after 250 ms.

**The cost is bytes.** A cold mount of the night may fetch all 64 MB of its textures within its first task. We have not measured what that does to a full wave.

| Cold night on RADOS, 14 tasks, two runs each | Longest task, ms | Its step for software | For textures |
|---|---|---|---|
| Before | 342, 366 | 121, 97 | 70, 81 |
| Dialling, trees and the credit | 190, 289 | 73, 86 | 55, 96 |

Each column is a maximum of its own. The second row also has that hour's changes to writing.

## Not built
A gateway could keep the small blocks that it has just stored, which would spare their first reader the store. The night would gain more than real work does, since its textures are seconds old.
