# The audit of the promises

This was `testing/promises.md` until that was cut to [today's list](../testing/promises.md), which keeps these numbers. It has the long wording of each promise, where it came from, and which were withdrawn or restated. The rest of this page is as it stood then.

The list left out D12 to D14, N55, N56, N83 and N85, which were already withdrawn, and N103, which says only that fixed bugs stay fixed. It gained N105 to N112, for mechanisms that had cases and a page in the manual, but no number.

This is everything that the customer's brief, the customer's general rules and the project's documents promise. It is the yardstick of
[the checks](../docs/testing.md#the-promises-checked-from-outside): a broken promise is mended by changing the system. Those marked *restated* were changed by us, without the customer's consent, and [the changelog](../CHANGELOG.md) has their upgrade steps.
It does not say what is kept today. [The known issues](../docs/known-issues.md) list what is not.

- **B1 to B16** come from the brief and the rules. They have no exceptions. Whatever the documents except from them is still a breach of them.
- **D1 to D77** come from the documents at commit 61f4243, and the **N** promises from those at becbc95f. Where one was narrowed after a failure, it stands here in its stronger form, and says so.
- R is the read lease (2 s), and W the write lease (20 s). U, k and w are those of [the bound on calls](../docs/semantics.md#how-long-a-call-can-take).
- "semantics", "security", "operations" and "protocol" are the pages of those names in `docs/`, as they were then.

## The brief and the customer's rules

|  | Promise | Source |
|---|---|---|
| B1 | Once `fsync` or `sync` returns, the file's data and metadata survive the crash of any single server. | brief, promise 1 |
| B2 | Once `fsync` or `sync` returns, the file's data and metadata are visible to every client, by whatever call it looks. | brief, promise 1 |
| B3 | A read that starts after another client's `fsync` has returned sees that write or a newer one, even if the file's authority moved in between. Any way to read counts: `read`, `sendfile`, `splice`, `copy_file_range`, io_uring, libaio and mappings. | brief, promise 2 |
| B4 | A file's size never goes backward, on any client or from one client to another, unless a program truncates it. | brief, promise 3 |
| B5 | A file's mtime never goes backward, on any client or from one client to another, unless a program sets it. | brief, promise 3 |
| B6 | No extending write passes the size that its writer was granted. | brief, promise 3 |
| B7 | A client that cannot be reached loses its capabilities after a fixed lease. From then on it holds nobody up, and serves nothing from its caches. | brief, promise 4 |
| B8 | The later writes of such a client are refused: none takes effect, and none is confirmed as saved. | brief, promise 4 |
| B9 | Only that client's unsynced data may be lost. No synced data is, and nothing of any other client. | brief, promise 4 |
| B10 | Every sync finishes within a bounded time once a majority of servers is reachable. | brief, promise 5 |
| B11 | Moves may delay a sync, but never stop it. No flush that was sent to the old server vanishes. | brief, promise 5 and first failure |
| B12 | When authority moves, every client's cache rights, buffered writes and flushes in flight move with it: nothing is lost, applied twice or read stale. | brief, first paragraph |
| B13 | A few slow readers among thousands do not stall a writer for minutes, and a storm of moves neither strands clients nor floods the servers. | brief, second and third failure |
| B14 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | customer's rules |
| B15 | A node that comes back with an old or empty disk catches up before it votes or answers. | customer's rules |
| B16 | Data that was confirmed as saved is never lost. Nor is data that can't be replaced (N1). | customer's rules |

### What no system could keep

Where two promises differ, the stronger holds, except here:

- **B10 without a store.** A sync that returned then would break B1.
- **D52's eviction of a writer that answers.** No server can tell it from an honest one on a thin link, whose writes B9 protects.
- **N74's locks and writes, a write lease after a credential's expiry.** By B7 they have passed on.
- **D16's 0.9 s, beside a silent mount.** It cannot be told of a change, so that must outwait its read lease or be missed.

## What others see

|  | Promise | Source |
|---|---|---|
| D1 | A `read` sees every `write` that returned before it began, on any mount that still answers, with no `fsync`, `close` or reopening. Only a writer that its server has not heard for a read lease may be missed. | README 2; semantics, What others see |
| D2 | `splice`, `sendfile`, `copy_file_range`, io_uring and libaio see all that `read` would have seen at the `open` or lock, every `truncate`, and every synced write. | semantics, Other ways to read |
| D3 | They see another mount's unsynced write within about two seconds, **also during an outage.** (Narrowed by 7c14c65 and 97e5ddb after failing runs. This is the form of 3dd44ad.) | semantics, the same; README |
| D4 | Once `create`, `mkdir`, `link`, `symlink`, `unlink`, `rmdir`, `rename`, `chmod`, `chown`, `truncate`, `utimensat` or `setxattr` has returned, every mount sees it, also one that had just found the name missing. | semantics, What others see |
| D5 | Size and mtime never go backward except by `truncate` and `utimensat`, and every write raises mtime, whatever the writer's clock says. A `truncate` raises mtime too, unless that lies over a second in the future. | README 3; semantics |
| D6 | Each change happens once, however often it had to be sent. | semantics, What others see |
| D7 | A mount that is cut off or frozen serves nothing from its caches once its read lease has run out; its calls wait. It holds up a writer elsewhere by one read lease at most. | semantics, What others see |

## What is durable

|  | Promise | Source |
|---|---|---|
| D8 | A change of names or attributes survives the death of its mount and of any server once it has returned. | semantics, What is durable |
| D9 | `fsync`, `fdatasync`, `msync(MS_SYNC)` and a write with `O_SYNC` or `O_DSYNC` make all that this mount has written to the file survive the death of the mount and of any server. So does `close` with `-o sync_close`. | semantics, What is durable |
| D10 | `sync`, `syncfs`, `umount` and `baton down` do so for all that the mount has written. *Restated:* a mount without root or a loop device refuses to start, and a caller that it cannot see gets `EACCES`. | semantics; `baton down --help` |
| D11 | Other writes are written back within about a second. If the mount dies first, only they are lost, and a file never shows a length without its contents. | semantics, What is durable |
| D12 to D14 | These were weaker forms of D4, D8 and D32, for buffered names and witnesses. The full forms hold with any options. | semantics, What is durable |

## How long a call takes, and when it may fail

|  | Promise | Source |
|---|---|---|
| D15 | `fsync`, and every other call but a wait for a lock, returns within U + k(R + 2 s) + wkW. One server killed or silent costs at most 4 s. A store that is full or refuses, moves and wrong clocks add nothing. (README and limits.md add "not always kept" after failing runs. This is the form without that.) *Restated:* a successor may wait for its anchor. | semantics, How long a call can take |
| D16 | Calls that wait for a silent mount delay no other call of their own mount or any other, except through the kernel's locks. A cached name delays a change or a path by 0.9 s at most. | semantics, the same |
| D17 | No call fails, no write is lost and nobody expires because a server, the store or a gateway is slow, busy or away. Writes and syncs outlast any outage. *Restated:* `copy_file_range` may fail with `EPERM` if its file grew while it waited at the gate, after which `cp` reads instead. | semantics, the same, and Calls that wait |
| D18 | A mount passes over a silent or slow gateway within 100 ms. One that reaches the servers but not the store, or only some servers, goes on by way of them. | semantics; operations, Failures |
| D19 | A signal that kills a process ends its wait. A handled signal does not, so ordinary calls never fail with `EINTR`. (35a6fb9 excepted `ftruncate` and unseen callers. This is the form of 3dd44ad.) *Restated:* an io_uring call that cannot be placed for certain gets an error. | semantics, Calls that wait |

## Expiry and lost writes

|  | Promise | Source |
|---|---|---|
| D20 | A mount expires only if a server has served for a write lease without hearing a claim renewed, if it is evicted, or if it withholds a flush for a write lease. A mount with no claim can be frozen or cut off for any time. *Restated:* it also expires, and loses no write, when another mount of its machine loses an exclusive lock. | semantics, When a mount expires |
| D21 | From the moment of expiry, which is no later than when `baton evict` returns, no call that began before changes anything: it had taken effect and returns its true result, or it fails. | semantics, the same; `baton evict --help` |
| D22 | No descriptor or mapping from before an expiry changes anything. Every attempt gets `EIO`, as do locks, and syncs and `close` of a descriptor that can write. Reading goes on through the others. | semantics, the same |
| D23 | An expired mount's unsynced writes never appear, its locks are gone, and no mapping is shown older bytes in place of its stores. | semantics, the same |
| D24 | An expired mount carries on: new calls by path work, and so do files that are opened and mapped afterwards. *Restated:* a process that has lost a lock must close the file before it opens it for reading and writing again. If the lock was exclusive, nobody on its machine changes anything until it is closed or acknowledged. | semantics, the same |
| D25 | While a file lacks a lost write, these fail on every mount of that machine, every time: reads and syncs of it, its `link` or `rename`, and a `rename` of any directory above it. So does `syncfs` on that mount and those that replace it. *Restated:* a descriptor that is opened afterwards to append can sync its own writes. The first `syncfs` after a loss fails in any case. | semantics, When a write is lost |
| D26 | A file stops being incomplete once its lost bytes are rewritten or truncated away, or it is removed. `baton losses` lists every loss and ends those that are acknowledged. An unmount names each and exits with an error. | semantics, the same; `baton losses --help` |
| D27 | SQLite recovers by itself after an expiry, and a process that has lost its locks cannot harm its successor's journal. The rollback journal works across mounts. *Restated:* on a machine where a process that still lives has lost an exclusive lock, SQLite recovers once that has ended or is acknowledged. A database that is read through a mapping needs an acknowledgement after a crash that no watchdog has seen (W1302). | semantics, the same |

## A store that says no

|  | Promise | Source |
|---|---|---|
| D28 | A store that is full or refuses fails the calls that need it within the bound, with `ENOSPC` or `EIO`, and drops nothing. Writes that had returned are kept, and are sent within about a read lease of there being room. The same holds for damaged metadata and the quarantine. | semantics, When the store says no |
| D29 | While a file has kept writes, its own mount shows them, and other mounts fail to read or `stat` it rather than show old data. `truncate`, `unlink`, locks, `chmod` and `close` work everywhere. *Restated:* a successor may wait for its anchor. | semantics, the same |
| D30 | When only the reserve is left, reads, `rm`, takeovers and restarts go on, and writes work again by themselves about a write lease after files are removed. | operations, A full store |
| D31 | While the store refuses even the logs, other reads go on and show what is stored. A change that fails is never made later. One that a server had accepted before the store first said no, or that was sent to several, waits for the store. | semantics, When the store says no |

## Several writers, locks, mappings and directories

|  | Promise | Source |
|---|---|---|
| D32 | `O_EXCL`, `mkdir`, `link`, `symlink` and `RENAME_NOREPLACE` have exactly one winner. | semantics, Several writers |
| D33 | `rename` is atomic to every observer, with `RENAME_EXCHANGE` too and across servers, and never makes a cycle. | semantics, the same |
| D34 | With `O_APPEND` or `RWF_APPEND`, each write of up to 512 KiB lands whole, once, at the true end of the file. | semantics, the same |
| D35 | Mounts may write different bytes of one file, even of one page, at once, and none undoes another's. A `read` that begins after a `truncate` has returned never shows what was cut off, nor zeros in its place. | semantics, the same |
| D36 | A file that is unlinked or replaced stays readable and writable through descriptors that are open on any live mount. | semantics, the same |
| D37 | `flock`, `fcntl` and open-file-description locks exclude each other's holders across mounts, and last until they are released or their mount's write lease ends. A process's `fcntl` locks are free once it has closed the file or died, and an unlock takes effect before it returns. | semantics, Locks |
| D38 | Waiters for a lock are served in order, any signal interrupts the wait, and `F_GETLK` reports the conflict that starts lowest. | semantics, Locks |
| D39 | Stores into a shared mapping reach other mounts at `msync`, `fsync` or `munmap`. Only changed bytes are written, so a write-back undoes no write to any other byte. On their own mount, `read` and `SEEK_DATA` see them at once, and they come before a later `utimensat`. | semantics, Mappings |
| D40 | Mapped pages are dropped before another mount's write or truncate is let through, and when the lease lapses. A mapping lags by about a tenth of a second at most, and never behind a synced write. (a921904 excepted silent and storing mounts. This is the form of 3dd44ad.) | semantics, Mappings |
| D41 | `readdir` returns every name that exists throughout the listing exactly once, even while the directory changes, splits or moves. Positions from `telldir` stay valid for ever and on every mount. | semantics, Directories |
| D42 | Inode numbers are stable, the same on every mount, and never used twice. | semantics, Directories |
| D43 | A call in a directory that another mount has moved does not fail, and working directories and submounts stay as they are unless their own names change. A directory's mtime, ctime and link count show every change that has returned. | semantics, Directories, and long names |
| D44 | Each mount checks modes, groups, sticky bits and ACLs against the current attributes. Default ACLs and setgid directories are inherited. Setuid programs and devices work only with `-o suid` or `-o dev`. | semantics, Permissions |
| D45 | Holes are exact to the byte, `st_blocks` is never too low, `fallocate` sets the size and punches or zeroes, file handles outlive the kernel's cache, and `pjdfstest` passes. | semantics, Other differences |

## Security

|  | Promise | Source |
|---|---|---|
| D46 | Off loopback every connection is mutual TLS 1.3, and a caller without a credential is refused. Junk closes its own connection and no other. | security |
| D47 | Servers enforce the credential's role on every request, so that even a modified client cannot exceed it. | security, Setting up |
| D48 | For a `root-squashed` credential, servers check modes, ACLs and sticky bits on every change and every open for writing, root counts as `nobody`, and nothing can be planted that runs as an unlisted user or group. | security, Users and groups |
| D49 | Within about two seconds of a revocation, every server and gateway that reaches the store refuses the credential, also on open connections. | security, Revoking |
| D50 | A block that was replaced or damaged gives `EIO`, and never wrong bytes. Through a gateway, no client can create a block in another's name, replace or delete one, or read metadata. | security, What is trusted, and File data |
| D51 | No client can act as another, even with the same credential. | security, What is trusted |
| D52 | A server or gateway stays within `--memory` whatever clients do, and one credential cannot take the shares of others. A writer that does not flush is evicted after about a write lease, and sixteen at most. | security, What a client can take; operations, Memory |
| D53 | `baton web` answers only to its own host names, asks for its password if it has one, and changes nothing. | security, Without a credential |

## Operations and the protocol

|  | Promise | Source |
|---|---|---|
| D54 | A server keeps no data on its disk and may be killed at any time, as may a gateway. One, several or all may be lost and started in any order: nothing is lost, and no client loses a lease. A deposed server can append nothing. *Restated:* if all have lost their disks too, they wait until an operator gives `--trust-store`. | operations, Failures; `baton server --help`; protocol, A takeover |
| D55 | Servers can be restarted one at a time with no failed call, and `SIGTERM` or `drain` keeps calls waiting for only a fraction of a second. | operations, Routine work; `baton --help` |
| D56 | `baton move` returns once the named server serves the path, and a move waits for no client. At most one shard serves an id at any time. | README; protocol, A move |
| D57 | `baton evict` succeeds only once every shard has logged it, so that no takeover or move undoes it. | operations, Why is my render stuck? |
| D58 | A damaged, lost or older metadata object gives `EIO` for what it held, or keeps its shard from starting, and `status` names it. It is never taken for emptiness, and all is there again when the object is. | operations, Failures |
| D59 | Servers refuse metadata that is not where it was formatted or is older than its data store remembers. `format` refuses a store without atomic conditional writes, or one in use. `gc` deletes nothing that a file uses. | operations, Restoring, and The store |
| D60 | A request that kills a server is quarantined by the successor, and stops no other. | operations, Failures |
| D61 | `fsck` runs while the file system is in use, changes nothing, finds the kinds of damage that it lists, and finds nothing in a sound file system. No process dies unasked. | operations, fsck |
| D62 | A wrong or jumping clock causes nothing but odd timestamps. | operations, Failures; protocol, What is assumed |
| D63 | All of this holds on Debian's Linux 6.1 and 6.12 and on any newer, and on Ceph RADOS, S3 and a local directory. *Restated:* before Linux 6.6, a shared writable mapping is refused. | README, Try it; operations |

## Further promises of the same documents

| | Promise | Source |
|---|---|---|
| D64 | `mmap` works, shared and writable too, and programs run from the mount. SQLite's WAL mode works on one mount at a time. *Restated:* as D63. | semantics, Mappings |
| D65 | Where Linux keeps names, programs see the same things as where it does not, the bounds hold, and no change waits for a name to time out. | semantics, How long a call can take |
| D66 | *Restated:* a mount that `sync` cannot reach refuses to start. | semantics, What is durable |
| D67 | While a mount cannot be sure that it will not expire, its writes wait, and its reads and lookups go on. | semantics, When a mount expires |
| D68 | Removing and truncating are never refused because of a loss. A mount never forgets a loss by itself, however many it has. Discarded writes fail no sync. | semantics, When a write is lost, and When the store says no |
| D69 | A mount that is keeping writes buffers no new ones, so each `write` gives its own result. An unlock is always made in the end. | semantics, When the store says no |
| D70 | `flock` and `fcntl` locks do not see each other. A `flock` or a lock of an open file description is released a moment after its last `close`. A waiter that has died delays the next by one read lease at most. | semantics, Locks |
| D71 | With a `root-squashed` credential, a descriptor that is open for writing stays so, a write clears setuid and setgid, and hard links follow `fs.protected_hardlinks = 1`. | security, Users and groups |
| D72 | A revoked or expired credential's client loses its caches after a read lease, and its locks after a write lease. | security, Revoking and renewing |
| D73 | A stranger gets five seconds to identify itself, and a flood of strangers does not affect open connections. | security, Without a credential |
| D74 | No time counts against a writer that owes a flush while the store is slow or refuses, or while a gateway keeps its uploads waiting. | security, What a client can take of a server |
| D75 | A server that is cut off from the store or from most servers loses its shard to the others. Servers and mounts that start before the store wait for it. When a mount's process dies its calls fail, and mounting again clears it. | operations, Failures |
| D76 | `adopt` refuses while any shard is using the data store, and the old place is refused afterwards. A program that meets another version of the wire or the store refuses, with both numbers. | operations, Restoring, and Routine work |
| D77 | Each problem is logged once, and shown by `status`, `/health` and the metrics for as long as it lasts. A mount's report of a damaged block is dated, and is not in `/health`. The space that crashed clients and servers left is freed daily, or at once by `gc`. | operations, Watching, and Routine work |

## More of the brief

| | Promise | Source |
|---|---|---|
| N1 | Data that can't be replaced is never lost. So no command or background job destroys the only copy of anything unasked. That covers `import`, `rm`, `gc`, `adopt`, `upgrade`, `forget`, `volume remove` and a schedule. | customer's rules |
| N2 | It serves 4,300 clients, 2 billion files and 24 servers at about 400,000 metadata calls a second. | brief |
| N3 | Hot directories move between servers by themselves, to balance load. Dozens of moves a minute are borne. | brief; help balancer |

## Snapshots

| | Promise | Source |
|---|---|---|
| N4 | A snapshot has every change that had returned on a live mount before `create` began. That includes buffered writes and names. | operations, Snapshots; semantics, Snapshots |
| N5 | If a writer was silent or could not flush, `create` and `list` count its files in `unflushed`. So a count of 0 means that nothing is missing. | the same |
| N6 | A snapshot is of one moment on all servers. Each rename and link is whole. No later change is in it without an earlier one. Only a write under way may be cut short. | semantics, Snapshots |
| N7 | A snapshot never changes. Overwrites, truncates, removals, moves, takeovers, `gc` and the deletion of other snapshots leave its names, bytes and attributes as they were. | operations; help snapshot; B16 |
| N8 | Every mount shows each snapshot at `VOLUME/.snapshot/NAME`. No listing has the name `.snapshot`. | operations |
| N9 | It is read-only. Every change and every exclusive lock gets `EROFS`. | operations |
| N10 | It keeps the owners, modes, ACLs and setuid bits of its time, and those decide who may read it. Its files have inode numbers of their own. | operations; semantics |
| N11 | After its deletion, a program in it gets the old answer or `ESTALE`. A mapping gets the old bytes or `SIGBUS`. It never gets other bytes. A read may first come short. | operations |
| N12 | The space that only a deleted snapshot kept comes back in the background. | operations; help snapshot |
| N13 | Taking one copies nothing. The volume's size does not matter. | operations |
| N14 | Reads never wait for a snapshot. Changes wait at most R/16 and eight appends. Moves, and renames and links that span servers, wait at most four times that. | semantics |
| N15 | None is taken while a part of the volume is not served. `create` then fails after W + 4R. | semantics |
| N16 | What only snapshots keep counts against no quota. A volume with any snapshot cannot be removed. | operations |
| N17 | A volume can have 512 snapshots by hand and 512 by its schedule. | limits; operations |
| N18 | A schedule takes one in each period, in UTC, and keeps the newest so many. It takes the new one before it deletes the oldest. It deletes only its own. Those of a dropped rule stay. `--keep` replaces the whole schedule. | semantics; operations; help volume |
| N19 | An overdue schedule shows as `snapshots_failing`. `status`, `volume list`, the web page and the metrics show the newest snapshot. | operations |
| N20 | In a volume's top directory the name `.snapshot` is taken. One made before level 15 stays, and hides the snapshots until it is renamed. | semantics |
| N21 | Snapshots take level 15 and an admin's credential. | operations |
| N22 | `cp -a` from a snapshot gets a shot back. `baton mirror` is a full backup while the farm goes on, and `baton restore` gives an equal tree from it alone. A run that is killed or has a rival leaves every whole snapshot. | operations, Backing up |

## Volumes and quotas

| | Promise | Source |
|---|---|---|
| N23 | A volume takes level 14 and an admin's credential. It starts empty, has mode 755, and belongs to its maker. There can be 1,024. Only an empty one can be removed. | operations, Volumes; limits |
| N24 | Usage is the bytes without holes, and the count of files, symbolic links and directories. A file with several names counts once. It stays exact through moves and takeovers. | semantics, Volumes and quotas |
| N25 | A file stops counting when its last name goes. If it is written after that, it counts until its writer closes it. | the same |
| N26 | `EDQUOT` comes from the call that would add: a write, any create, `fallocate`, or a lengthening `truncate` in a full volume. | the same |
| N27 | `EDQUOT` never comes from `fsync` or `close`. What has returned is stored. | the same |
| N28 | Overwrites, removals and renames work in a full volume. | the same |
| N29 | Within 96 MiB of a quota no write is buffered. Within 1,024 files no create is. One mount alone does not pass a fixed quota. Several pass it by at most 64 MiB each. (Limits excepts mappings, a cut-off or new shard, and a modified client.) | the same; limits, Volumes |
| N30 | `none` lifts a limit. A quota below the usage removes nothing. `EDQUOT` and `ENOSPC` do not outlast their cause. | operations; changelog, W60 |
| N31 | `df`, `df -i`, `status`, `volume list`, the web page and the metrics show quota and usage, about a second late. | operations |
| N32 | `link` and `rename` into or out of a volume give `EXDEV`. `rename` and `rmdir` of a volume give `EBUSY`. | semantics |
| N33 | A mount of `SERVERS:/VOLUME` shows that volume alone. A path that is no volume's, or a malformed address, is an error. | help mount; changelog |
| N34 | A credential with `--volumes` gets `EACCES` for every request about anything else. Gateways refuse it every other block. In the root it sees only its volumes. It learns only the root's attributes, who owns which ids, and how full the store is. | security, Volumes |
| N35 | Such a credential opens no later volume of the same name. Its mounts never open the store without `--direct`. It can name 64 volumes. | the same; limits |
| N36 | The store's own quota gives `ENOSPC`. Only a volume's gives `EDQUOT`. | limits |

## import, rm and du

| | Promise | Source |
|---|---|---|
| N37 | `import` makes a copy. It keeps owners, modes, atime and mtime, hard and symbolic links, devices, holes, POSIX ACLs and extended attributes. It says so if it leaves NFSv4 ACLs out. | operations, Importing; help import |
| N38 | It reads every file back and compares it. It reports a file that changes while it is read. `--no-verify` spares only files of over 16 KiB. | the same |
| N39 | After any interruption, a second run completes the copy. It skips files whose size, time and attributes match. It goes on within a large one. `--checksum` compares bytes too. | the same |
| N40 | A file appears whole, and only once it is verified if it has over 16 KiB. | the same |
| N41 | A file that is there already and differs is reported, and stays. Only `--replace` replaces it. Directories always get their source's attributes. | the same |
| N42 | `import` never removes what the source lacks. | the same |
| N43 | `--exclude` leaves out whatever has that name, and with a slash at its end only directories. `-x` leaves out other file systems. | help import |
| N44 | `rm` removes only what is under its path, and nothing in a directory once that has been moved away. Nor does `import --replace`. It asks first on a terminal. It follows no symbolic link. It refuses the root. It empties a volume only with `--whole-volume`. With `-f` it succeeds if the last name is missing. | operations; help rm |
| N45 | `du` counts as a quota does: without holes, and each file once. | operations |
| N46 | All three have only the rights of their credential. They go on past a file that fails, name it on standard error, and fail at the end. | operations |
| N47 | A command's path starts at the root, unless it leads into a mount of this machine. It then names the innermost mount's cluster, and works while that mount is stuck. `..` after a symbolic link names the right directory. | operations, Your own shell; changelog, W95 |

## upgrade, forget and other commands

| | Promise | Source |
|---|---|---|
| N48 | This release opens any store of level 12 to 15 as it is, with all of its data. Answers are right at each level. | changelog; operations, Upgrading; format |
| N49 | A cluster stores nothing above its level. So the old release can come back until `upgrade` has run. | format, Levels |
| N50 | `upgrade` refuses unless every server and gateway is up and reads the new level. It rewrites no files. If it is interrupted, a second run completes it. | operations; help upgrade |
| N51 | After `upgrade` the old release stops with an error. A newer object is never taken for damage, replaced or done without. | operations; format |
| N52 | A server or gateway does not start beside a server that it cannot talk to. A mount that cannot be served fails with `EPROTONOSUPPORT`, or `EIO` if a change may have been made. It keeps its written bytes, and works again later. | operations, Upgrading |
| N53 | `--version`, `status` and `clients` show releases and the level. The next release will speak the wire of 0.2.0. | operations; changelog |
| N54 | `forget` takes only a drained and stopped server off the list, from level 15. It then counts for no majority, and nothing waits for it. Its empty shard runs on elsewhere. | operations, Routine work; help forget |
| N55, N56 | These concerned the choice of witnesses, which no server has. | operations |
| N57 | `pin` keeps a directory and all under it on one server. `drain` empties a server and keeps it empty. Both hold with the balancer on or off. `where` names the true server. | help pin, drain, balancer, where |
| N58 | `up` starts whatever is not running. It refuses a copy of a cluster's directory that names the original's store, and a store that another cluster serves. | help up; operations |
| N59 | `down` syncs and keeps the data. If writes are being kept, it names their files and stops nothing. It fails if a server could not store its early answers. Such a server exits with an error. | help down; operations |
| N60 | `caps` names who caches, writes, locks or waits for a file. `clients` lists all, with their credentials' serials. | operations; security |
| N61 | `8G` means 8 GiB. Ambiguous times such as `1M` are refused. A read lease is 200 ms to 5 minutes, and a write lease at most 4 hours. | changelog; operations |
| N62 | Servers, gateways and mounts ignore `SIGHUP`. A log that is full, closed or unread neither ends nor holds up a process. A command whose report is lost to a full disk fails. | operations |

## fsck, gc and adopt

| | Promise | Source |
|---|---|---|
| N63 | `fsck` exits with 1 if it finds anything. It reads the end of every block, or with `--deep` all of it. It finds wrong link counts without `--store`, and a wrong usage of a quiet volume. It lists a busy one whose usage it could not judge as unchecked. | operations, fsck; changelog |
| N64 | It also checks the names, layouts and blocks that only snapshots keep. | operations, fsck |
| N65 | Its memory does not grow with the files. It follows up 300,000 problems, and says if there were more. | the same |
| N66 | `--resume` saves progress every 5 s, and goes on from there. So a resumed run misses nothing. The file is removed at the end. | the same; help fsck |
| N67 | A dead client's blocks go when its write lease ends. A removed file's blocks go about a write lease later. The daily sweep goes on after an error. | operations; changelog |
| N68 | A backup that was copied over later metadata is refused by `adopt`, and by a shard without `adopt`. If the later logs are whole, the later state is served. | operations, Restoring |
| N69 | `adopt` refuses and changes nothing if the halves are of two file systems. Without `--in-place` it refuses a sound store in its own place. If it is interrupted, a second run completes it. | the same |
| N70 | After `adopt` no earlier credential is good. Old servers and gateways end. Old mounts get no answer. Old file handles give `ESTALE`. Files whose blocks are gone give `EIO`, and `fsck` lists them. | the same |
| N71 | The processes of a copy never work with those of its original. A mount, `gc` and `fsck` refuse a store that differs from the servers'. No server serves a store of which one half is a copy. | operations, When a URL leads to the wrong store |
| N72 | `format` and servers refuse an S3 server whose swap creates a missing object. An answer that no retry can change ends a starting process at once. | changelog; operations |

## Credentials

| | Promise | Source |
|---|---|---|
| N73 | A renewal has the same name, role, users, groups and volumes. Once it is moved onto the old file, a mount, server or gateway takes it up within a second. | security, Revoking and renewing |
| N74 | That works also after expiry. The mount keeps its locks, open files and writes. The old serial can then be revoked with no harm. | the same |
| N75 | No right to write passes to any credential but a renewal. | the same |
| N76 | With an expired credential, calls fail with `EKEYEXPIRED` until it is renewed. They do not hang. If only the server's clock says so, they wait. | the same |
| N77 | `status` warns a month before a credential expires. | the same; operations |
| N78 | `revoke NAME` ends all credentials of that name, and `@SERIAL` just one. A server that cannot read `authority` treats its store as refused, or asks the others. | security; help credential |
| N79 | A `read-only` credential can only read and take shared locks. No issued credential can answer as a server. | security |
| N80 | A mount refuses a `cache_dir` whose `blocks` is another user's or open to others. No other user can write its notes of locks. A caller outside its pid namespace gets `EACCES`. | security; semantics |
| N81 | Shards and gateways keep the limits of the two tables in security. A thief always leaves some connections, messages and records for others. | security |

## Mounts

| | Promise | Source |
|---|---|---|
| N82 | `fsync` of a directory makes all changes of its names durable, on any mount. That includes its buffered files' modes, owners and times. | semantics, What is durable; changelog, L202 |
| N83, N85 | These were weaker forms of D8, as D12 was. | semantics |
| N84 | With `-o sync`, every write and change of names is durable before it returns. | semantics; help mount |
| N86 | Once a `stat` or a seek has shown buffered writes, other mounts wait for them until the writer flushes or expires. | semantics, What others see |
| N87 | From level 13, servers record each file whose writer died or expired while it could buffer, unless its mark says that it had nothing unstored. `losses` on any mount lists it, with the mount's name. The record outlives remounts, takeovers and moves. | semantics, When a write is lost |
| N88 | Such a record ends only by a truncate to nothing, a removal, a rewrite by its mount, or `--acknowledge`. A root-squashed credential can acknowledge only its own. | the same; limits |
| N89 | On a cut-off or frozen mount every way to read waits until its file is right. On a dead mount reads give `EPERM`, other calls `ENOTCONN` or `ECONNABORTED`, and mappings `SIGBUS`. | semantics; operations, Failures |
| N90 | `splice`, `sendfile`, `copy_file_range`, io_uring and libaio see all that `read` would have seen, at once. This is stronger than D2 and D3. | semantics, Other ways to read |
| N91 | An append of up to 64 MiB lands whole, once, at the true end. The descriptor's offset is then its end. This is stronger than D34. | semantics, Several writers |
| N92 | An io_uring call that cannot be placed for certain fails, and changes nothing. | semantics, io_uring |
| N93 | A process that has lost a lock changes nothing until it unlocks, closes or locks anew. Nor do its threads. If the lock was exclusive, nor does any other process, unless it is acknowledged. That holds on the next mount at that path too, and on the machine's other mounts. | semantics, When a lock is lost |
| N94 | A lock passes on only when every change that its holder asked for has been made or cannot be. A killed caller's call begins no further change. | semantics |
| N95 | The order of a lock's waiters outlasts a move and a takeover. A `flock` refuses nobody once its last `close` has returned. This is stronger than D38 and D70. | semantics, Locks |
| N96 | No store into a mapping undoes or outlasts another mount's later change. New pages of a file that another mount lengthened can be touched with no sync or `stat`. | semantics, Mappings |
| N97 | A removed directory behaves as on a local disk for whoever is in it. After a move, `..` leads to the new parent. A directory's times never lag behind its `fsync`. | semantics, Directories |
| N98 | A change of names that had to wait is judged by its directory's mode, owner and ACLs when it is made. | semantics, Permissions |
| N99 | Of two contrary mount options the later wins. A remount that would change one of ours fails. So does a second `mount` that differs. `ro`, `noexec` and `nosymfollow` are enforced. | operations; help mount |
| N100 | A mount waits for its servers for `--wait`, or for ever with `_netdev`. Any one listed server is enough. `--cache-dir` survives a remount, and stays within `--cache-size`. | the same |
| N101 | A frozen RADOS daemon causes no takeover, and most syncs go on. A saturated shard does not collapse. Thousands of readers do not keep a writer waiting for seconds. | changelog; operations, Failures |
| N102 | A server that was cut off or overloaded takes no healthy writer for silent. No buffered write undoes a later `truncate`. | changelog, W217 and W218 |
| N103 | Each other bug under "Fixed" in the changelog stays fixed. | changelog |
| N104 | `df` shows no room that the store lacks. Where the store tells of no limit, it shows exactly 1 PiB. | operations, A full store |
