# Replacing a mount under a render

## The problem
Every fix to the client meant draining 4,000 nodes. So `baton mount --replace` was to change a mount's process under running programs.

## The first way: a second mount on top
The new process was mounted on top, and the old one served what programs had open. That took a way to unmount a covered mount, syncs and stamps that covered both processes, and turns for the pages of a mapping. Independent tests then found what it could not mend.

### One file with two devices (L1680)
A superblock has its `st_dev` from its block device, and two connections cannot share one (`get_tree_bdev`). So one file had two identities.
`rsync --remove-source-files` removed the only copy (L1680). `cp -ax` copied 8 of 480 files, and succeeded (W1684). A `rename` gave `EXDEV` (P1681), and `ETXTBSY` did not hold (P1682).
We first guarded `cp` and `mv` by what `stat` had shown their threads. That was a guess about programs. The rule is now that **a path's file system keeps its identity through a replacement.**

## Keeping the one connection
| Option | Verdict |
|---|---|
| The new process relays requests for old files to the old one | It needs the table of nodes all the same. And two sessions would share each mapping and each lock. Not built |
| `exec` in place, after a trial of the new binary | It keeps the pid and the descriptors. But nothing can go back after it, a thread that sleeps in a notice holds it up, and the side processes would take it for a death. Not built |
| A new session that takes the holds over | A change to the shards, with a window in which two sessions own a lock. Not built |
| **Pause, and pass on the descriptors, the session and a description** | Chosen. To the shards it is a broken link, and to the kernel a freeze. Both are faults that the mount must stand anyway, so the wire did not change |

The least state is what cannot be asked for again. So the **holder** first commits all writes and takes back all lent pages. The **heir** gets no lease, and revokes all that the kernel keeps. What travels is the **estate**: the nodes, the open files and listings, the holds and locks, the losses, and the requests that were read and not begun.

### One step decides
The heir builds its whole state while the holder stands still, and tells nobody. It then swaps one shared word, the **custody**. A holder that loses patience swaps the same word, so exactly one goes on. The watchdog and the deputy of each act only while their process has the custody. `io/fuse/src/custody.rs` plays every order of those steps and of deaths.
The holder stands still for less than its write lease allows, so a frozen heir costs no hold.

### Coming to rest
To stop reading requests would not do: our notices and own calls wait for locks of the kernel, whose holders wait for us. So the holder reads on, and parks the requests of programs. It lets those go on whose node it is waiting for, and all of them after 10 ms, 20 ms and so on.
A fetch that needs a loan rests with its page locked, where drops already go around it. It too goes on if work may be waiting for it. A wait for a file lock is given up at the shard and parked.

## Wrong guesses
- We counted only notices as waiting for a node. But our own call passes a file's lock after each append elsewhere, and waited behind a parked `write`. Four of ten pauses took over 4 s. Every node that we visit now counts.
- The mount shows the kernel its root's mode once, and the heir did that again. The kernel ignores such answers while names are in doubt, so the first `stat` gave `ESTALE`. That flag now travels.
- A pause that came just as a wait for a lock began ended it with `EINTR`, which Linux passed on as error 512.
- A fetch rested each time that a change elsewhere made it start again, so one that had been let go never ended. Under the black-box check, half of all pauses took 5 to 14 s. It now rests once, and the longest of 20 took 1.6 s.
- A signal to stop was put off until the heir had taken over, and then unmounted (H1880). Until that step it now ends the heir at once.
- A living mount whose `statfs` failed was taken for dead, and covered (W1881).

## Figures
A debug build on four cores of a busy machine, with buffered writes in a tenth of the open files:

| Cached nodes | Open files | Pause |
|---|---|---|
| 20,000 | 1,000 | 0.2 s |
| 200,000 | 10,000 | 1.2 to 1.6 s |

`scripts/check-healing --faults replace` rendered 695 frames through 30 replacements, and no attempt failed. `scripts/check-black-box --faults replace-mount` takes a replacement for no fault, and found every promise kept.
The code did not shrink: about 1,200 lines went, and 2,900 came.

## Release 0.2.1
It cannot hand over, so the command refuses it.

## What is left
- The estate has the kernel cache's ledger in its own form. The pinned file shows each change, but a release that changes it must keep a reader for the last.
- A wait for a lock loses its place in the queue.
