# L9: a process that had lost its lock overwrote its successor's files

## How it showed
A review of commit 61f4243 found it. A process held a `flock` on one file, and rewrote another by path. Its mount expired, another took the lock and synced that file, and the first process then overwrote it.

## Cause
Its calls were new, and nothing had told it of the loss. Only SQLite's journals were guarded.

## Fix
The mount keeps the locks that it has granted, and at an expiry they become lost. While there is any, each change is checked against its caller: it fails if the process has a descriptor of the lock's old node,
or was started by such a process since it took the lock. Unlocking, closing or locking anew ends that. A caller that the mount cannot see is judged by its user. This replaces the rule for SQLite's journals.

At first, a child that was started after the expiry was let through, since it could be a new job of a long-lived supervisor. But a script that locks a file and then runs `cp` looks just the same, so it is stopped too.

## Cost
A program that holds one lock for life can change nothing after an expiry until it takes the lock again, and nor can the jobs that it starts. While a lost lock lasts, each change by path on that mount reads its caller's entries in `/proc`.

## Tests
The case `holder_of_a_lost_lock_overwrites_its_successor`. `holders::a_process_that_has_lost_its_lock_changes_nothing_until_it_has_let_go_or_locked_anew` and
`holders::a_shell_whose_lock_is_lost_changes_nothing_nor_do_its_children_but_others_do`. The tests in which the mount carries on now leave their lock to another process.
The case `child_started_after_its_parent_lost_a_lock`.

## Attack
A process with a lost lock tried to write to the locked file, truncate it in three ways, extend it and map it, each through a new descriptor. The mapping overwrote synced bytes, since a store has no caller.
Now the fetch of its page is refused. That does not reach a page which another process has fetched, nor Linux before 6.6, where the fetch cannot be told from that of a `read`.
So a write-back is refused too, if it comes through a descriptor that such a process has opened (`holder_of_a_lost_lock_stores_into_a_page_that_another_has_fetched`). Linux names the descriptor that was mapped last, and nothing says
whose the stores in a page are. [The last section](#stores-beside-a-successor-on-the-same-mount) has the rest.
A lock of an open file description was forgotten once its taker had gone, as after `flock --fcntl 9`. It now stops those who share it, as a `flock` does.

Of honest programs, another process of the same user went on, and so did a SQLite program with a log once it had closed its connection. A shell that repeated `exec 9>lock; flock 9` was stopped for good,
because the `open` truncates before the old descriptor is closed. Such a truncate now succeeds if the file is empty, and changes nothing, not even the mtime.
A process that merely had the locked file open through the expiry is still stopped until it or the holder closes that.

The cases are `holder_of_a_lost_lock_maps_the_locked_file_anew`, `lost_lock_of_a_description_outlives_its_taker` and `shell_takes_a_lost_lock_anew`. Each failed before its fix.

`shell_takes_a_lost_lock_anew` failed on crowded cores, 8 times of 8 beside 90 busy loops. A mount takes every call for an old one until it has looked at all of the machine's threads, and with 8,000 of them that took nearly 7 s.
That was [H32](H32-new-calls-after-an-expiry.md).

Grandchildren of a process with a lost `fcntl` lock tried 27 commands that change files, some in new sessions or namespaces or under another lock. All failed, and changed nothing.

## Stores beside a successor on the same mount
Stores stood if another process had locked the file anew, or had mapped it for writing later. They are now refused whoever holds the lock, once the process with the lost lock is known to have mapped the file anew.
A write-back through its descriptor shows that. So does a look at its mappings, which each fetch makes while it has the file open anew. The successor's stores are then refused too, with `EIO`, since nothing tells them apart.
Merely to open the file again, or to keep the old mapping, costs the successor nothing. A fetch fails if that look takes two seconds. The case is `holder_of_a_lost_lock_stores_beside_its_successors_mapping`.

On Linux 6.1 a refused `write` had already put its bytes into the page, and they were written back as the successor's stores. The mount now notes those bytes and drops the page, as for any write that fails.
The case is `holder_of_a_lost_lock_writes_into_a_page_with_stores`.

**What is left has no sound fix that lets honest programs go on.** A mapping that the look misses still lets a store through: that of a child which has inherited the new descriptor, for one.
`child_of_the_holder_of_a_lost_lock_stores_into_a_mapping_that_only_it_has` is expected to fail. Linux reports neither `mmap` nor a store, and a search of all processes [misses mappings too](H25-read-waits-as-a-write.md#attack). That leaves two ways.
- Refuse to open the locked file for reading and writing. That is how a lock is taken anew, and SQLite would fall back to a connection that only reads.
- Refuse every store, or every page, while such a descriptor is open. A process that waits to lock anew would then lose its successor's stores, or stop it for good.

## Further attacks
A daemon that closes the inherited descriptor and outlives its parent was not stopped, since `/proc` then has nothing that ties it to the lock. [It is now](#suspects).

A lock that was lost with its whole mount stopped nobody on the next: [L48](L48-locks-of-the-last-mount.md). Thousands of lost locks held up every process: [H46](H46-many-lost-locks.md).

## The rule that ended the mappings
A process that counts on a lost lock now gets `EIO` when it opens the locked file for reading and writing, as it does for every other file. So do its children. Without such a descriptor there is no
shared writable mapping, so there is nothing to search for, and the next holder's stores are never refused. This is the first of the two ways above; its price is that the process must close
the file, or unlock it, before it opens it so again. CephFS asks the same after an eviction.

A descriptor that only writes is still given, since it cannot be mapped and each `write` has a caller. So `exec 9>lock; flock 9` goes on working, and a lock can be taken anew through a descriptor that only reads or only writes.
To refuse those too would have stopped such a shell for good. A SQLite connection that is opened while an older one of the same process still has the lost lock falls back to reading, and must be opened again.

`holder_of_a_lost_lock_stores_beside_its_successors_mapping` now tries six ways to such a descriptor, and a child. It replaces the two cases that needed one.

## Why we thought that the daemon could not be stopped
A process D that has no descriptor of the lock, and no ancestor that has one, sends the same requests whether or not the lock's holder H once started it. All that `/proc` shows of it can be the same too:
its parent is `init` or a subreaper, and it may have called `setsid`. So one history in which D works for H, and one in which D is the next job of a scheduler, differ in nothing that the mount can read when the change comes.
To refuse both would stop every process of the machine that is younger than the lock, against "the mount carries on".

A record of all forks, from the kernel's process connector, would tell these two apart. It drops events under load, and then the mount would have to refuse everybody. It would also only move the line: H can have
`at`, `systemd-run` or `ssh` start D, and then no fork connects them. A lock protects what its holder does, and a daemon that has closed the descriptor has said that it holds none. It must take its own.

## The exact conditions in release 0.2.0
- A process that has lost a lock [changes nothing](../../docs/semantics.md#when-a-mount-expires). Nor, while a lost `flock` lasts, or a lost lock of an open file description whose taker has gone, does any other that had its file open through the expiry.
  So a supervisor that keeps a lock on the mount must take it again after an expiry, or the jobs that it starts can change nothing. A child that has left its parent, as a daemon does, and has no descriptor of the lock, is not stopped (L9).

## Suspects
That proof assumed that the next job of a scheduler may not be refused. Synced data matters more, so now both are refused.

Linux gives an orphan to one of its ancestors, and `/proc` does not say which of those are subreapers. So a process can descend from a holder only if it, or an ancestor of it, is newer than the lock and is a child
of the holder or of one of the holder's ancestors. Those are the *suspects*, and their changes get `EIO`. Older processes go on, and so do the new children of older processes off that line, such as the commands of another terminal.

The suspicion ends when the lock is unlocked or taken anew, when no process has its file open, or with `baton losses --acknowledge`. `baton losses` lists each such lock with the processes that have it.
An acknowledgement does not free the holder or its children: an operator who accepts a lost write must not thereby let a known holder overwrite its successor. It is written into the register, so the next mount knows of it.

| Tried | What happened |
|---|---|
| Refusing all processes newer than the lock | An earlier attempt, which was not kept. Independent tests found innocent processes stopped for good, and notes that never cleared |
| Refusing them all when the mount has heard no release and no process shows the descriptor | That is also the state just after an honest `close`, since nobody waits for a release. Dropped before it ran |
| Telling a daemon by its session or control group | A daemon need change neither. It can be a reason to refuse, as [on another mount](L48-locks-of-the-last-mount.md#neighbours), but never to allow |

**Cost.** One idle holder stops the new jobs of its scheduler, the new commands of its shell and new services on that mount, until somebody ends it or acknowledges. An idle SQLite process with a log is such a holder.
So two tests of an expiry now acknowledge the lock before they start a program, and the check ends a SQLite process whose commit has failed, which it used to keep idle. Its judge lets programs fail until then.
We first counted on the load's own `--acknowledge`, and the short run failed: that call has never reached its mount, which is in another network namespace.
The first newer caller after an expiry makes the mount look at the descriptors of all descendants of its older ancestor, unless each lost lock is a process's own.

**What it does not reach.** Work that the holder asks an older process to do, as with `ssh` or `at`, and a daemon that it leaves in an older pid namespace. A daemon that outlives the last descriptor goes on, as it would on a local disk.

The cases are `daemon_of_the_holder_of_a_lost_lock_overwrites_its_successor` and those of `locks/daemons.py`.

## Since then
Nobody's kin is searched for. By [one rule for lost locks](../lost-locks.md), a shared lock stops its holder, and an exclusive one everybody on the machine.
