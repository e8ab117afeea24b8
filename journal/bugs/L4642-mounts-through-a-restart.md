# L4642, L4643, W4644, L4645, L4447: mounts that a restart or a failed lookup took away

[An independent test](L4642-what-a-test-of-binds-and-locks-found.md#mounts) found the first four, and tells how they showed. The fifth was what [L4442](L4442-failed-lookup-detaches.md) had left.

## The rule
**A path that led to a mount never leads elsewhere by our doing. Where that cannot be sure, the path fails.**

## Causes and fixes
| Id | Cause | Fix |
|---|---|---|
| L4645, W4644 | We listed only the mounts that a path led to | `all_in` lists all, deepest sibling first. To mount each at its path in that order makes the same tree, piles included, so it is shorter than the list that it replaces. A container with a hidden mount of its own is shut, since ours cannot be put on top of that |
| L4642 | A lookup that meets the end of the connection detaches a mount, and leaves no trace. The container's table showed that after `SIGUSR1` and after `SIGKILL`, before any new mount had started | A shared mount notes the mounts that only its copies have, each second and just before it ends. A copy that lacks one is shut. So is one that loses one while the new mount enters |
| L4643 | The unmount of the dead mount propagates to whatever is lowest in its place | Any other mount there first gets a dead one beneath it, for the unmount to take |
| L4447 | A failed lookup was compared only with our own table | It is compared with those of all processes, on a thread of its own |

To shut a copy is to cover it with a mount whose connection has ended. That is not of batonfs, so no later restart takes it away, and no note has to remember the decision.

Namespaces are now told apart by the first line of their table, and not by links in `/proc`, which can wait for an `execve` that waits for us.

## Options that we did not build
| Option | Why not |
|---|---|
| Undo L4441, so that a container with mounts of its own stays dead | It does not mend L4642: once the death has detached the only such mount, Linux lets the new one through by itself. 0.3.0 has that bug at a container's first restart |
| Leave every container dead | The recipe for containers would stop working |
| Keep the unmount from propagating, and renew each copy by hand | Containers that we cannot see, or that have their own user namespace, would stay dead |
| Poll each namespace's table for changes | An open table keeps its namespace alive, and with it our mount |
| Put a container's detached mount back | We have no inode by which to know it |

## Cost
A shared mount opens one file for each process every second. So does each batch of lookups that fail with another error than `ENOENT`, and they wait for that. Among 496 processes on a busy machine, a look took 15 ms of a core. 380 of those were the kernel's threads, which are now left out.

## What is left
- **L4651.** A mount that a container has made since the last look is not noted, so a crash that detaches it goes unseen. To shut every namespace that is newer than the note would fail a plain container that had just started, which a case of L4441 forbids.
  The watchdog could hold the dead mount's requests until the tables have been read. But it may not allocate, and its drops of pages rely on those requests failing at once.
- If a container has piled several mounts up in our place, the lowest goes, since Linux puts a mount only beneath the top of a pile. Its path still leads to the top.
- None of this was run under an old kernel. Linux 7.3 keeps a mount after a lookup's `EIO`, so the case of L4447 judges the error.

## Tests
The cases in `testing/cases/mounts/inner_restarts.py`.

We also played 60 random layouts of binds, piles and two containers, with three restarts each. Every path gave the same file afterwards, or failed in the container that had mounts of its own. The code before these fixes passed 22 of 24.
