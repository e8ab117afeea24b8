# L4462. The children of a process that had lost a shared lock went on making changes

A review of this journal found it admitted in [lost-locks.md](../lost-locks.md), and in no list. The command of `flock --shared --close`, or a helper of a program with an `fcntl` lock, has no descriptor of the file, and so was not stopped.

The rule is that **a lost lock stops what its taker has started under it.** The guard walks up the caller's parents. One that took a lost lock and still holds it stops the caller, if the next in line was started after the lock was taken.
That is not the search for kin that caused H1001, which also took the children of the holder's ancestors.

The cost is that a scheduler which itself has lost a shared lock starts only tasks that fail, until it closes the file or locks it anew. While any lock is lost, each change reads the status of its caller's ancestors.
An orphan, and a child that is older than the lock, still go on.

The cases are the two `children_outlast_...` in `testing/cases/locks/bystanders.py`.
