# S3804. `kill_lock_holders` killed other users' readers

An independent test of the access rules found it. A script ran `exec 9<config; flock 9`, and its mount expired. The mount killed every process that had that file open for reading, root's too, with all their descendants.

## Cause
The taker had ended, so every process with the file open in that mode counted as a holder ([W43](W43-opener-of-a-dead-mounts-locked-file.md)). One list served both to stop changes and to kill.

## Rule
**Doubt stops a process, and only proof kills or clears one.**

## Fix
As a description takes a lock, the mount reads the descriptor's number from the system call. It notes two witnesses in the register: the taker, and the eldest ancestor that `kcmp` shows to have the same description under that number.
A `close` of that description by a witness strikes it out, since its number may lead to another next. The mount also notes whether it has any other description of the node that is open in the same way.

- A descriptor that differs from a witness's is cleared. The verdicts are kept, so that they outlast the witness. A new mount gets them before it answers anything, and a render node before it kills.
- A process is killed only if it took the lock, or has a witness's description, or has the only description that there is. Unless root took the lock, it must also be of the taker's user. Otherwise a task could have its scheduler killed by locking its own standard output.
- A lock that is only presumed, since its register is out of reach, kills nobody.

The notes use words of a slot that were free, so the register and the state that is handed over keep their formats.

## Cost
Each lock of a description takes three reads of `/proc` and a change of thread more, and each `close` of a locked file one read. We have not timed them. A render node stays stopped where it has no proof, and `baton status` names those in doubt.

## Options
| Option | Outcome |
|---|---|
| Kill only the taker's user | A farm runs all tasks as one user |
| Clear processes that are older than the description | A guess: a socket can pass it to any |
| Put the description into an `epoll` set, which keeps no reference and which `kcmp` can search | Exact even when all witnesses have gone. But the set must outlive the mount, and the mount must borrow and close descriptors of itself. Not built |
| Mark the description by `F_SETFL` or `F_SETSIG` | The program can see the mark, and remove it |

## What is left
If the witnesses have gone before any mount has looked, and others have the file open, those are in doubt (W43). A verdict is kept by process and number, so it is wrong if a cleared process later receives the lock's description under that very number.

## Tests
`testing/cases/locks/bystanders.py`, and `opener_is_taken_for_the_holder_of_a_dead_mounts_flock`, which was expected to fail.
