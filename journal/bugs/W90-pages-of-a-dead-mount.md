# W90. A dead mount went on showing its pages

A tester of the mount found it. It is fixed for a mount whose watchdog outlives it.

## How it showed
A mount's process was killed, and another mount replaced and synced a file that was open there. `read` failed, but `sendfile`, `splice` and a mapping gave the old bytes for as long as anybody looked, and `sendfile` ended at the old size.

## Cause
Those calls use the kernel's pages and size without a request, and an abort of the connection leaves both. [The deputy](W22-frozen-mount.md) dies with its mount, and the watchdog only aborted.

## Fix
The watchdog now has the deputy's table and a clone of the connection. Before it aborts, it starts a task for each file, which drops the pages and gives the kernel the size that was offered to the deputy.
Meanwhile it fails every request with `ENOTCONN`, so that no drop waits for a dirty page and no caller for the abort. It aborts once all tasks have ended, or none has ended or wanted a processor for 2 s. The abort frees those, and their drops go on.
At first a task that was still running did not count. A tester of this fix found that a file with 500 MB of cached pages then kept its old size. With 300 dirty files on busy cores, a patience of 0.25 s left a mapping stale in 4 of 8 kills, and one of 2 s in none of 8.

## Cost
A mapping on a dead mount gives `SIGBUS` at its next use, also if nobody has changed its file, and so does a program that runs from there. The abort comes up to 2 s after the last drop, and calls that the mount had read can wait for it.
The watchdog's clone keeps the connection open, so the mount's death now wakes a watchdog that was stopped, and callers wait for one whose control group is frozen.
`FIONREAD` there shows an invented size. If the watchdog is killed during those moments, its tasks can be stuck as the deputy's can ([H23](H23-killed-with-its-watchdog.md)).

## The first fix hung callers in containers
A tester of the mount found that. A mount was the first process of a pid namespace, had dirty pages, and was killed. On Linux 6.1 and 6.12 its callers then hung in 8 tries of 10, and could not be killed.
The watchdog has only the moments until the mount's last thread ends the namespace. It used to abort in them. Now it started drops, which waited for write-backs, and kept the connection open once it had been killed.

So it aborts first, and drops afterwards, if the mount is the first process of its namespace. It does so in any namespace but the machine's before Linux 6.18, since the first process may end with the mount, and those kernels that we have tried take notices after an abort.
The pages of a mount that is a first process therefore stay, as a rule. The case is `killed_first_process_of_a_container_hangs_its_callers`, under Linux 6.1.

## What is left
- If 256 tasks all sleep for over 2 s, the files that have none yet keep their pages.
- `umount -f` aborts the connection of a living mount. The watchdog then sends its notices all the same, but Linux 7.3 refuses them. `POSIX_FADV_DONTNEED` would need a descriptor, which can no longer be opened, and skips mapped pages.
- If the watchdog is killed too, or the mount had no way to start one, nothing of ours runs.
- No size is offered for a file that is open with `O_APPEND` ([W3](W3-reads-that-do-not-ask.md)).

## Tests
The cases `killed_mount_shows_replaced_bytes` and `killed_mount_misses_an_append_behind_a_long_drop`. `mount_that_is_unmounted_by_force_shows_replaced_bytes` and `killed_mount_misses_an_append_to_a_file_that_it_has_open_to_append` are expected to fail.

## Attack
About 150 mounts were killed or stopped under mapped stores and mixed calls, as root and as a user, frozen, detached, and mounted again at once; outside a pid namespace and with few files, no old page was left. The watchdog gave up too early on busy cores with 300 files, and missed an append behind the drop of 500 MB; and on Linux 6.1 and 6.12, killing a mount whose pid namespace ends with it left the watchdog's tasks and all callers stuck, which the earlier build did not. The changes above followed.

After the mends, about 150 more kills hung no caller, among them 12 on Linux 6.12, also where the pid namespace ended with the mount. With 300 dirty files on busy cores, all 256 tasks slept for the 2 s and a later file stayed stale in 6 of 31 kills, and with 200 files in none of 10.

## Since the gate on reads
The watchdog shuts [the gate](../read-gate.md) for good, and leaves `fuse-gate` to fail every read. So no call misses an append or sends old bytes on a dead mount, under `O_APPEND` or after `umount -f` either.
Its patience of 2 s is gone. It aborts once each task has ended or sleeps in its notice, which the abort no longer stops, and up to 8,192 may sleep. A killed watchdog is replaced while its mount lives.

**What stays, and why.**

- **The watchdog is killed with the mount,** as in a container that ends, or `fuse-gate` is killed later. An abort changes neither size nor pages, and closing the group's last descriptor lets every read pass. What the kernel does as our processes exit is to close descriptors, and no descriptor's closing drops pages or adds a mark. A group that outlived us would stay open, since its ignore marks belong to it too. So it takes a survivor.
- **Mappings after `umount -f` of a living mount,** on kernels that refuse notices after an abort, as 7.3 does. Nothing precedes that abort, and afterwards no file can be opened. The one call left that drops mapped pages is `mmap` of a direct handle that is open already. The mount would have to keep such a handle for every file that has pages, opened before the first is given, which is two more requests for each file that is read. We have not built that: a fix exists at that price. `mount_that_is_unmounted_by_force_shows_replaced_bytes` is expected to fail, for its mappings only.

**Cheaper ways for those mappings.** None has been tried.

- The watchdog could end the mappers. `/proc/PID/maps` names each mapping's device, with no request, so a refused notice could be followed by a `SIGBUS` for every process that maps a file of the mount. That costs nothing until the abort, and a killed mount gives them the same signal at their next use. But it would also hit those that never touch the mapping again, and a process can catch it and read on, so only `SIGKILL` is sure.
- `pidfd_getfd` could borrow a direct handle from a mapper, for the `mmap` that drops pages. It misses the usual mapper, which has closed its descriptor.
- `process_madvise` with `MADV_PAGEOUT` needs no descriptor, but skips pages that are locked or that two processes map.

## Mappings after `umount -f`
A living mount whose connection has been aborted now drops what it can reach from outside, before it gives up its capabilities (`caller/mappers.rs`). It touches each page of each mapping and pages it out by `process_madvise`,
and drops the other pages of open files through a copy of their descriptors. That costs nothing until the abort. The case is `lone_mapping_shows_replaced_bytes_after_a_forced_unmount`.

Linux keeps a page that is dirty, locked or mapped twice, and one that only a later `mremap` reaches. Two ways are left for those, and each does harm of its own.

- **A direct handle that is kept for every open file,** since after the abort nothing can be opened. It would have to be there before the program's `open` returns. Linux then counts two openers, so `F_SETLEASE` refuses a file's only user a write lease, and inotify reports opens that nobody made.
  Through the mount point it keeps that busy for the users of a bind mount, and through the side door every `open` waits for every `syncfs`, against D16. Those would be wrong answers in plain use, to mend one that takes an operator's force.
- **`SIGKILL` for every process that has such a page,** which destroys what those have not saved on other file systems.

A mount's process that is killed leaves no such page. So to end a mount that is in use, stop or kill its process, and do not use `umount -f`.

## Killing the mappers
Release 0.3.0 takes the second of those ways, and deletes the paging out.

- **The watchdog kills every process that maps a file of the mount,** if the connection was aborted before all drops had begun and the kernel refuses notices (`stale_pages.rs`). It sends `SIGKILL`, since `SIGBUS` can be caught. It drops the pages of files that are only open, and sweeps until `cachestat` counts none, so their users live. The watchdog does it and not the mount, since a mount that is unmounted by force is often frozen. The deputy wakes it.
- **A mount that has been aborted gives nothing back for a read lease.** It used to acknowledge a revocation whose notice had been refused, and so raced its own clean-up.
- **The side processes move into the control group `/batonfs`.** So the watchdog outlives a container that is killed by its group, and the deputy acts beside one that is paused.

The price is that `umount -f` kills mappers that might never have looked again. A crash kills nobody.

The cases are in `caches/dead_pages.py`. Those of a forced unmount, of one of a frozen mount, of a killed container and of a paused one all failed on release 0.2.1.

**What stays.** In each of these nothing of ours outlives the mount, and closing a descriptor drops no page.

- The mount's pid namespace ends, and a process outside has been handed one of its descriptors. No process can be started in an outer namespace. Those inside end with it, and those outside can open nothing. `descriptor_that_has_left_a_killed_container_maps_old_bytes` is expected to fail.
- A container shares the machine's pids but has a namespace of control groups to itself, or the machine has only control groups of version 1.
- Somebody kills the watchdog itself along with its mount.

We thought of keeping a pid namespace alive by a thread that waits for a request which only the watchdog answers. It works only where the mount is the first process, and such a thread would block every freeze and suspend. We did not build it.

**What is left to W22:** a paused machine, a deputy that is starved, traced or frozen in one of the containers above, and a mapping behind about 500 dirty or locked pages of a frozen mount. The deputy kills nobody, since a frozen mount may wake.

## Kills by name, and control groups of version 1
A side process now overwrites its command line, so `pkill -f 'baton mount'` spares it. We first used `PR_SET_MM` for that, which had no effect in our test. It also leaves the hierarchies of version 1 by which groups are killed or paused. Each has a case, which failed before.

That leaves a kill that is aimed at the watchdog too, and a descriptor that has left a killed pid namespace or namespace of control groups. `zap_pid_ns_processes` kills all that is inside, and `setns` enters no outer namespace. `fuse_abort_conn` ends requests and touches no page, and a present page is used with no call into the file system. So a survivor is needed, and there can be none.

## Mappers behind an overlay (W1503)
`/proc` shows an overlay's own device, so the watchdog missed them. An overlay's file handle ends with that of the file beneath, which has our file system's generation, and takes no request. A forced `stat` of such a file then gives `ENOTCONN` if its mount is a dead one.
That `stat` can wait for another mount of the same file system, so direct mappers are killed first. An overlay that has a layer without file handles encodes none of ours, and is still missed.

## One more look
**Those overlays.** Without a handle, only the forced `stat` is left. Its `ENOTCONN` does not say whose connection has ended, so we would kill the mappers of any other dead FUSE mount, and it would wait for any file system that hangs. `mountinfo` gives an overlay's layers only by the paths that they once had.
Linux's own documentation leaves an overlay undefined whose layers change beneath it, and an old mapping needs such a change.

**A late watchdog.** At a load of 220, with a fifth of three cores, `mappings_outlive_a_forced_unmount` once found all six mappers alive after the writer had waited out the lease. We infer that the sweep of `/proc` had not yet reached them, and did not trace it.
The writer cannot wait for the sweep, since it cannot tell a slow watchdog from a dead machine. That is the argument of [W22](W22-frozen-mount.md).
