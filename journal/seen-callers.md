# A mount serves only the callers that it can see

## The problem
Linux sends the same request for calls that mean different things, so the mount looks at its caller in `/proc`. A mount without root, without a loop device or in a
pid namespace of its own made do with guesses. 24 of the known issues cited such a mount or caller, and several had a proof that no guess could be right
([K43](bugs/K43-truncate-gets-eintr.md), [L8](bugs/L8-calls-behind-kernel-locks.md)). Each fix added a second way beside the first.

## The options
| Option | Why not |
|---|---|
| Go on, with warnings | It is how the list grew. A warning saves no byte |
| A mode for such mounts that caches nothing | Linux still keeps the size, judges renames itself, and sends one request for a truncate and for a rollback |
| Demand the first pid namespace | A privileged container, as CI has, sees all of its own callers |
| Mount a `/proc` of our own where that at hand is another namespace's | It takes a mount namespace for the whole process, while the mount must be made in the caller's. `--mount-proc` is one word |
| **Refuse to start, and refuse each caller from outside** | An ordinary user can no longer try the file system out. Kubernetes needs a node service with `hostPID` |

The change took out 1,555 lines of the mount's three crates and added 622.

## What a mount demands
The machine's root, and five capabilities: `SYS_ADMIN` to mount and to read stacks, `SYS_PTRACE` to see every caller (which also gets past `hidepid`), `DAC_READ_SEARCH` for file handles,
and `DAC_OVERRIDE` and `FOWNER` for the calls that it makes on its own inodes. A container's `/dev` lacks a loop device that is newer than the container, so the mount makes that node.

We first proved that stacks can be read by reading that of process 1. On our own machine that is forbidden even to root, and no mount started. So the mount reads its own, and looks at Yama's setting.
A security module can therefore still hide single callers, though they have numbers. Those get an error where an answer depends on what they are doing.

## What a caller from outside gets
Its requests come from thread zero, as do the kernel's own. So write-backs, fetches of pages, flushes, releases, unlocks and syncs are served, and all else gets `EACCES`. The workers of io_uring are threads of their process,
and are seen. A thread of the kernel is outside every container, so a container's mount cannot back a loop device or be exported by the kernel's NFS server.

**A lookup cannot simply be refused.** Linux takes any error but `ENOMEM` in a revalidation for the end of the name. It detaches what is mounted there, and `getcwd` below it fails, for the callers inside too.

| Answer | Why not |
|---|---|
| `EACCES` | Anybody outside could take the working directories of those inside |
| `ENOMEM`, as after an expiry | It would be the usual error, and says nothing |
| Never let the root's attributes be cached in a container, so that walks end there | A request for each path of every caller inside, and a bind mount or a descriptor gets past the root |
| **The truth, with no timeouts, if the name is there** | The next step asks for attributes, and is refused. `mkdir` of such a name gives `EEXIST`, and `O_PATH` works |

A name that could be the second of a rename is refused all the same, since Linux reports success without asking if both lead to one inode.
What the kernel answers from its caches is under a lease, so a `stat` from outside can succeed, and is then right.

## Long names are the one way
They were an option only because they take every caller's stack. Short names needed a timer for threads that were starved while they took one in, and that goes with them.

| Requests | Short names | Long names |
|---|---:|---:|
| 20,000 `stat`s of a path of five names, a second after its last use | 100,005 in 5.5 s | 1 in 0.08 s |
| A second `ls -l` of 2,000 files | 10,016 | 2,009 |

With the option, an absent `security.selinux` read as `EOPNOTSUPP`, after which `ls` asks for no other file's. That is untrue, and the default never said it, so it is `ENODATA` for all. Those are the 2,000 requests that are left.
A kernel that cannot take long names gets none. Its mount tells a server so once a minute, and `baton status` shows that as a warning. The black-box check kept every promise with long names (seed 701: 86,362 calls, 222 moves, 16 faults).

## The side door
A mount reaches its inodes by file handles, for which any directory of the file system will do. It used to search `mountinfo` for one, which finds none after `umount -l`. Now it mounts its hidden root again.
Linux finds a `fuseblk` file system by its device alone, so that needs no descriptor of the connection. It must be asked for as read-only exactly if it is so, which was all that ailed a read-only mount ([W36](bugs/W36-ordinary-users-sizes.md)).
The path is still tried first, since ending a mount waits for the kernel's RCU.

**The side door waits for every sync.** To find the file system, Linux takes its `s_umount` exclusively, and `syncfs` and `sync` hold that shared while they wait for us. We missed this, since our own kernel needs no sentinel.
Under 6.1, the sentinel of a detached mount opened the door to record a failure: it stood in `grab_super`, its caller in `folio_wait_writeback`, and every later `sync` of the machine behind them.
It looked like a race between two tests, but one `syncfs` is enough. So the sentinel searches `mountinfo` again, and if that finds nothing it fails the device's write, which gives `EIO`.
A descriptor that is kept would do without the lock, but the mount could then never end. The other calls of a detached mount still take the door, and wait while a sync runs. We have not shown that no sync waits for one of them.

## Timers and guesses
| It was | It is |
|---|---|
| A thread has left its call once it has run for 10 ms | Its stack shows it in its program, or it sleeps, or it is in another call |
| A holder of write-backs has let go once it has run for 5 ms | Its stack no longer shows it holding them |
| A `stat` by a program called `rm` needs no size | It fails as any other does. `rm` needs it only to ask its user |
| A caller that shows no system call may be renaming, for a second | Its stack says whether it is |
| A walk has the lock if a move was seen stuck ten times | It waits, and then gets `ESTALE` |

We thought that no call runs for 10 ms before its first request. A path through 30 links in a directory with a long ACL does, and its `unlink` removed the successor's file.
Without that timer, a render that computes through an expiry would stay suspect, and fail its next change hours later. Linux shows no stack of a thread that has a processor, and its user time is
scaled from ticks, so it can grow in the kernel too. So the mount takes that processor for a moment and reads the stack from there. If a cpuset forbids that, the thread's next change fails once.

A thread that slept had left its call, we thought. But one that waits for another FUSE file system sleeps as an idle one does, and a link there can lead on to the mount that has expired. Its `unlink` got through too.
So would that of a thread whose answer we had decided and not yet sent. The look now reads where each sleeper sleeps, which is one more file for each thread of the machine.

We also took out the second for which a step waits to hear whether a lapsed lease is over, since the look at all threads covers the call that follows. No change got through, but an old `mkdir` then gave `EEXIST`
where it had been told of the expiry, and a test demands that. The wait is back. It guards no change.
