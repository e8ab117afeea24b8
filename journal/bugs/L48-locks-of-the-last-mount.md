# L48: a process outlived its mount and its lock, and went on through the next mount

## How it showed
A tester of the locks found it. A process held a lock, and its mount was killed and made again, as the package's unit does within a second. The lock passed to another mount. The process then overwrote, by path, what the next holder had synced.
So it did if its mount had been detached, replaced and then stopped.

## Cause
[L9's fix](L9-lost-locks.md) kept the locks in the mount's memory. Linux has no record of them, and the servers forget them with their lease.

## Fix
A mount writes down who has locked what in `/run/baton/DEVICE.locks`, or for an ordinary user under `/run/user`. A later mount at the same path takes those locks over as lost ones, once the earlier has ended.
They stop whoever still has the dead descriptor, by L9's rules, and are forgotten when nobody has. A process that only had other files open is not stopped.

## What was left
Until [mounts read their neighbours' notes](#neighbours), a lock that was lost on one mount did not stop changes through a mount at another path,
since a program that uses two mounts may well be the next holder on the second.
The first mount may be frozen, and then nothing on the machine knows of the loss. So the second would have to look at each caller's descriptors before every change, and ask the servers about other mounts' leases, for which the wire has no message.

## Cost
Each lock and each last unlock writes 64 bytes to `/run`. A dead mount hears of no unlock, so such a process goes on only once it has closed the file or locked it anew.
A mount that finds such locks reads the descriptors of the machine's processes, until it finds one that has a file of them.

## Tests
The cases `holder_of_a_lock_outlives_its_killed_mount` and `holder_of_a_lock_outlives_its_detached_mount`, and the test in `locks/register.rs`.
Those for [another `/run`](#another-run) are below.

## Attack
Through a killed mount, a SQLite connection with a log was stopped until it was closed, and an idle one without a log went on. The shell that had locked a file and made the new mount went on after `exec 9>lock; flock 9`.
A mount that inherits such a descriptor keeps the old locks for its life, so each of its changes by path reads `/proc`.
A process that only had the locked file open was stopped: [W43](W43-opener-of-a-dead-mounts-locked-file.md). With a umask of 0 any user could plant notes: [S19](S19-notes-that-anybody-could-write.md).

## No note, no lock
A mount that could not write its note, as with a full or read-only `/run`, logged that and granted the lock. It now gives the lock back and answers `ENOLCK`. The case is `lock_is_granted_though_the_next_mount_could_not_hear_of_it`.
Mounts that cannot see their callers, or lack root, are refused altogether, so `/run/user` has gone.

## Why the rest stayed
**A mount at another path** is another client. Its requests for a process that has lost a lock on the first mount are those of a process that has taken that lock anew on the second, or works under another there. The first mount may be frozen,
so that nobody on the machine knows of the loss. And the same program reaches a third client by `ssh`. A lease fences the client that holds it.

[A review](../review-of-the-rules.md#the-proofs) objected that on one machine the process still has the lost lock's descriptor, so the second mount could read the first's notes and refuse it. It could, but only by breaking a promise.
Take a process that holds a lock on mount A, which expires, and that then writes a file through mount B, which is healthy. In one history it writes that file on the strength of the lock. In the other the lock guards
something else on A, and B serves unrelated work, as when one scheduler runs jobs on two mounts. The calls, the descriptors, the notes and the servers' state are the same in both, so B must give one answer.

In the second history that answer is promised. An expired client "holds nobody up" (B7), costs "nothing of any other client" (B9), and delays no call of another mount (D16). An error or a wait on B would last for as long as the process keeps
its descriptor. The same doubt on A itself is settled by an error, but there it was that client that expired, and D24 has been restated for it. Nothing lets one client's expiry fail another's calls.
In the first history no promise is broken: the locks of A ended with its lease (D37), no write of A took effect (B8), and B's write was a new call of a client that had never been given the lock.

The two histories are the cases `holder_of_a_lost_lock_goes_through_a_mount_at_another_path` and `expiry_of_one_mount_fails_the_calls_of_another`. They differ in a file's name, so at most one can pass.
A program must change files through the mount on which it locks.

## Another /run
A mount in a restarted container with the machine's pid namespace did not find the notes, and stopped nobody. The next mount needs a record that outlives its predecessor, and that it can find. We went through the places.
- The kernel keeps no list of FUSE locks: `fuse_setlk` passes them on and notes nothing.
- The servers' record ends with the lease, and the dead descriptor does not.
- The loop device lives exactly as long as the dead descriptors, but where Linux sends no request for a sync, its bytes are served by the mount that has died.
- `/proc/1/root/run` would be the machine's, but a mount would then write outside the container that it was given, and some machines refuse that even to root.
- Root's keyring is one for the machine, and would do: a key for each note. It has not been tried. It has no lock that ends with its process, so the end of the last mount would have to be polled for,
  and where a container's filter forbids `keyctl`, every lock would be refused.
- The file system itself could keep the notes, by boot and path. It has not been tried either. Each lock would cost a second logged change, and a mount with a read-only credential could note none.

We first concluded that nothing inside tells a fresh `/run` from the machine's after a boot, and made it a rule of deployment. That was wrong. The next mount needs no record of the locks to be safe, only to know that one is missing.

**The rule.** A mount's loop device carries a label: 40 bits of a hash of its mountpoint and pid namespace, and its process id. The mount also writes that label beside its notes.
A device with our hash whose label is not in our `/run` is that of a mount whose notes we cannot read. Once that has ended, we search `/proc` for its regular files that are still open, and take each for a lost `flock`.
A dead mount opens nothing, so one search is enough. All else is as with notes: such a process goes on once it has closed those files or locked them anew.

- The label is the device's size limit, which has no effect above the file's size and is shown in `/sys`. `lo_file_name` has more room, but `LOOP_GET_STATUS64` stats the backing file, which on older kernels a dead or frozen mount serves.
- The identity of the folder would not do for the copy of the label: a fresh tmpfs can get the device and inode numbers of the last.
- A process id does not say whether a mount has ended: ids come again, and a mount that stops gives up its locks before it exits. So each mount keeps a locked file in memory, named for its label, which the next opens through `/proc` and waits for. A living mount stops nobody.
- The search is made outside the lock on the holders, since `/proc` can wait for an `execve` that waits for us. Changes wait for it.

**Its price** is an error where there was a loss. With another `/run`, a process that had no lock is stopped too, and all of its descendants, for as long as it keeps a file of the dead mount open ([W43](W43-opener-of-a-dead-mounts-locked-file.md)).
Giving the container the machine's `/run/baton` avoids that. The search asks every descriptor on the machine for its device, with `AT_STATX_DONT_SYNC`, so a hung file system that ignores that flag holds up changes.

**What it misses.** A predecessor of a build without labels, or a mount that has no `/sys`. A file whose only descriptor, during the search, is on its way through a socket or in a thread's table of its own.

The cases are `holder_of_a_lock_outlives_the_container_of_its_mount` and `holder_of_a_lock_outlives_its_detached_mount_in_another_container`. `opener_is_taken_for_a_holder_by_a_mount_with_another_run` is expected to fail.

## The exact conditions in release 0.2.0
- A mount learns who had locks on the last mount at its path from a file in `/run/baton`, and a lock gets `ENOLCK` if it cannot be noted there. A lost lock stops no change through a mount at another path (L48).
  A mount with another `/run/baton`, as in a new container, cannot read those notes. It stops every process that still has a file of the last mount open, and its descendants, until it closes that (W43).
  A dead mount hears of no `close`. So a `flock` there, or the lock of an open file description, stops each process that has its file open until that process closes it (W43).

## Neighbours
Of the two histories above we now choose the one that keeps synced data, so `expiry_of_one_mount_fails_the_calls_of_another` is inverted. A mount reads the registers of all mounts of its file system in its pid and time namespaces, living or not.

- A register has its mount's generation, and each entry that of its lock, so one write marks them all as lost.
- A frozen mount writes nothing. So a mount with locks *vouches* for them a second at a time, and only while it is not in doubt. If that has run out and the caller counts on one of its locks, the neighbour asks the file's shard,
  by the request behind `F_GETLK`. We had overlooked that one when we said that the wire has no message. If the lock stands the call goes on, and if not it fails. If the shard cannot tell, the call fails after 3 s. [The first version](H660-doubt-of-valid-locks.md) got much of this wrong.
- Descriptors of the neighbour outlast the loss, so there each `write` is checked too ([L604](L604-descriptor-on-the-next-mount.md)).

To fail as soon as the vouching ends would have failed calls during every outage of the servers. To wait for the first mount would have hung them for as long as it is frozen.

**Cost.** Each change takes a `stat` of `/run/baton`, and a read for each neighbour that has ever had a lock. While a lost lock is open, each change on its neighbours reads `/proc`.
The registers have a new layout. A mount treats a predecessor with the other layout as one with another `/run`.

**What is left.**
- A store into a mapping of the other mount has no caller: `holder_of_a_lost_lock_stores_through_a_mount_at_another_path` is expected to fail.
- A call that was let in while its lock stood, and waits on the other mount until after the loss. An eviction can also end a lock that its mount still vouches for ([L668](L668-eviction-unheard-of.md)).
- At another path, a [suspect](L9-lost-locks.md#suspects) is stopped only if it shows that it was adopted: its parent is `init`, or its session is neither its own nor its parent's. Otherwise a healthy mount would refuse the lock's next holder,
  which is mostly a new child of the same scheduler. `orphan_under_a_subreaper_goes_through_a_mount_at_another_path` is expected to fail.

The cases are those of `locks/neighbours.py`.

## Since then
What was left is ended by [one rule for lost locks](../lost-locks.md), which replaces the suspects and the vouching. The cases of `locks/machines.py` have two mounts of one machine.
Those of `locks/neighbours.py` use the mounts of `baton up`, which play different machines, so there a lost lock stops only its holder.
