# A gate on reads, in place of invented sizes

## The problem
[Some calls ask the mount nothing](old-sizes.md): `sendfile`, `splice`, `copy_file_range`, io_uring and libaio use the kernel's size and pages as they are.
A sync elsewhere waits until a mount has set those right, but only for a read lease. For a mount that was cut off, frozen or dead, we used to give the kernel a size that was too great, so that those calls had to fetch a page.

That one number had two uses, and a family of bugs came of it. No size could be invented under `O_APPEND`, a fetch, a dirty page or an `lseek` ([W3](bugs/W3-reads-that-do-not-ask.md), [W30](bugs/W30-zeros-over-an-append.md), [W22](bugs/W22-frozen-mount.md), [W90](bugs/W90-pages-of-a-dead-mount.md)).
It showed in `FIONREAD`, `statx` and `lseek` ([W7](bugs/W7-size-of-kept-writes.md), [W37](bugs/W37-starved-lseek.md), [W72](bugs/W72-invented-size-by-lseek.md)). It took a few notices for each file, and as many to take back ([H31](bugs/H31-invented-sizes-on-a-starved-mount.md)).

## Options
Linux asks a fanotify group for permission before every kind of read (`rw_verify_area`), and before it looks at the size, but for `copy_file_range`.

| Option | Verdict |
|---|---|
| Every read asks the mount | An earlier trial. Cached reads were a hundred times slower, and `cp` of a growing log often failed |
| A mark on the superblock, under an ignore mask on the superblock that is removed to shut the gate | The first design. Changing a mark takes a path, and a frozen mount has only the side door. That mounts the file system again, and so waits for `s_umount`, which a `syncfs` holds for as long as it waits for the cluster. So the gate could not be shut in just the outage that needs it. We saw that by reading, and `mount_misses_an_append_behind_a_waiting_syncfs` guards it |
| A mark on each file in doubt | Marking a file checks its permissions, which is a request that a frozen mount does not answer. And it is again work for each file within a lease |
| An ignore mark on each trusted file | `FAN_MARK_FLUSH` removes them all with no path. But each file's first read would cost two more requests, and marking can send others while the gate's lock is held |
| *Chosen:* a mark on the superblock, and an ignore mark on each *mount* | `FAN_MARK_FLUSH` shuts it in one call, which takes no path, no lock of the file system and no request: about 50 µs. The first read through each mount afterwards earns the mark again, so bind mounts and other namespaces need no list. It is made on the hidden root as seen through that mount, whose attributes never time out |

## What Linux does
Tried on 7.3 with a script on a tmpfs, and on 6.1, 6.12, 6.18 and 7.3 by the cases in `testing/cases/sizes/read_gate.py`.

- `read`, `sendfile`, `splice`, `copy_file_range`, io_uring and libaio all wait, also at the end of the file, and through a bind mount that is detached.
- On 7.3 a descriptor from before the superblock's mark never waits. So the mark is made before the first request is served, and never removed.
- Only a fatal signal ends the wait. It holds no lock that other file systems need. A killed reader's event keeps its mount busy until it is answered, so we look for dead readers.
- Taking an event from the queue opens its file, which is an `OPEN` and a `RELEASE` for us. If that fails, Linux refuses the read with `EPERM`. That is what a dead mount's reads get, where `read` used to get `ENOTCONN`.
- That open breaks a lease of `F_SETLEASE`. At first it waited 45 s for a holder that was itself at the gate, and every other read with it. Now that holder's read fails.
- When the group's last descriptor closes, every read passes. So a dead mount leaves the process `fuse-gate`, until its file system has gone. That first leaves its mount namespace, or it would keep the file system alive itself.
- On 7.3, and by our memory of the source from 6.17 on, `execve` no longer denies writes to a file under such a mark. pjdfstest found that after the gate had gone in, and a tmpfs shows the same. The mount now gives `ETXTBSY` itself (`files/programs.rs`). A file that is open for writing can be run.
- Even root has only `fs.fanotify.max_user_groups` groups, 128 by default, and each mount takes three ([W403](bugs/W403-gate-that-does-not-shut.md)).

## The rule
`cores/kernel-cache/src/read_gate.rs` has it. Each file that is open for reading is trusted until a deadline, an eighth of a read lease before the earliest of these:

- the end of its cover;
- the end that its cover had when a catch-up arrived which is not over, since the shard waits for that no longer, however often the cover is renewed;
- now, if there has been a gap in the cover, a catch-up has failed, or another mount keeps writes, and no later catch-up has ended.

So a timer only ever shuts the gate. The deputy does that at the earliest deadline, whether or not the mount gives signs of life. A read of a file in doubt passes after a catch-up that began after it came, and so needs no cover. Other files' reads pass at once.

`copy_file_range` has been cut to the kernel's size by the time it waits, so it must not pass if that size has grown. At first it then failed with `EPERM`, after which `cp` reads instead, but the check under faults met that with seed 7002, and not every program falls back.
Now the mount attaches to the thread as a tracer for a moment, and changes the error into the one with which Linux repeats a call (`io/fuse/src/restart.rs`). `EPERM` stands if the thread has a tracer already, and on other processors than x86-64.
At first each event had a number, and a file remembered the least size for those below the number at the time of its growth. [That has changed](#a-copy-that-comes-late).
Our first rule took the least size of the whole doubt, which failed a copy after its own mount's earlier write. For the error, `FAN_DENY_ERRNO` would allow `ETXTBSY`, but needs 6.14, and Rust and Go fall back only after `EPERM`.

## Cost
The best of 40 rounds, in three runs, on Linux 7.3 and a busy machine:

| | Before | Gate open | Gate shut for another file |
|---|---:|---:|---:|
| A cached `pread` of 4 KiB | 0.41 to 0.45 µs | 0.57 to 0.72 µs | 62 µs (one run) |

`open` and `close` took no longer. Copying `/usr/include` into a mount and reading it five times on two never shut the gate.
The mount's three crates lost only about 80 lines: inventing took about 600, and the gate, its rule, the restart and their unit tests took most of that again.

## A gate for one file
While any one file was in doubt, every read of the mount went through one thread (H207). That lasted as long as a shard's outage, or while a file stayed open that had been freed or had kept writes.

| Option | Verdict |
|---|---|
| A mark on the file, in the same group | The mount's ignore mark overrides it |
| An ignore mark on each trusted file while the mount's gate is shut | One group, but every file's first read goes through the keeper for as long as the doubt lasts |
| *Chosen:* a second group, with a mark on each file in doubt | Other files pay nothing. A machine with the default limit has groups for 64 mounts, and no longer for 128 |

The mount's gate still comes first, since only it can be shut in time. Each read that comes to it has the keeper mark up to 16 files, and it opens again once all are marked.
Marking checks permissions, which is a request that must not wait for the file's shard. So the keeper is given attributes that the kernel ignores, and is refused the ACL, after which Linux goes by root's powers.
Linux removes an inode's marks when it lets go of any dentry while it counts no link (`dentry_unlink_inode`), even if the file is open by another. So a file that may have lost its last name relies on the mount's gate, and H207 remains for such a file.

## A copy that comes late
A copy could lose its processor between Linux's look at the size and the gate, and ended short if a whole catch-up fitted in between (W3). We had called that impossible to mend, since nothing tells us of a call before it comes.
But a thread that we have answered since the growth cannot be in such a call. So a file that has grown in doubt keeps its own gate until it is closed, and each thread's first call is taken to have seen the old size. If that is a copy, it begins again. The numbering of events went with this.
Until it is closed, each read of such a file goes through the keeper. And a traced thread's first copy gets `EPERM`, also if it began after the growth.

## True errors
fanotify can give only a few errors, so `sendfile`, `splice` and `copy_file_range` of a freed file got `EPERM` for `ESTALE` (W215). They now get any error by the means with which a copy begins again. Asynchronous reads get `EIO`.

## What is left
- **Nothing of ours runs.** If the deputy is frozen by a control group or with its machine, nobody shuts the gate; and if the watchdog is killed with the mount, the gate goes with them. [W22](bugs/W22-frozen-mount.md) and [W90](bugs/W90-pages-of-a-dead-mount.md) have the reasons.

## Truncates that wait for each other
Two mounts' truncates could each wait for the other's catch-up, and gave up after 250 ms. A catch-up that a truncate of its own mount holds up now shuts the gate, drops the pages around those of fetches, and is answered on the strength of that. It goes on in the background.
Our first try covered only a truncate in hand, and a round still took a whole lease: that truncate had had its answer, and was waiting for a fetch's page. Until the catch-up ends, a mapping there can get `SIGBUS` beyond the size that its kernel has.

## Side processes
We meant to make one process of the deputy, the watchdog and the heir. They stayed apart, and share their code instead (`side_process.rs`, `drops.rs`): a stopped or killed deputy then takes no watchdog with it, and the heir's descriptors must be closed in an order that the others' would upset.
