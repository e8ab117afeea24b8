# Cutting the manual to 30,000 words

## The problem
The README, `docs/`, ARCHITECTURE.md and CONTRIBUTING.md had 68,400 words at e4e4725c, and still 50,200 at becbc95f. Every fix had added its exception to three pages: the semantics, the limits and the known issues.
ARCHITECTURE.md repeated the table of stored keys, and protocol.md the comments on every message.

## What was done
| What | Where it is now |
|---|---|
| The exact conditions of a known issue | Its file in [bugs](bugs). The manual keeps one line |
| Each message of the wire; the bytes of a page; a shard's twenty bounds | The comment of the module that defines them |
| The cases of [expiry](expiry.md) and of [mapped pages](mapped-pages.md) | Those entries |
| What was said twice | One place |

We kept limits.md, which was to be folded into the semantics: a reader asks "what is promised" and "what does it lack" at different times. promises.md is unchanged, and the argument that no read is stale across a move is whole.

## Details that no page has room for
They were true of release 0.2.0, and are kept here in the pages' own words.

### A mount
- Once a file has grown behind the gate, each thread's first `copy_file_range` of it begins again, for which the mount briefly traces its thread. If that has a tracer already, or is not on x86-64, it fails with `EPERM`, after which `cp` reads instead. W22 and W90 are the exceptions.
- Without witnesses, `fsync` of a file that the mount has not changed asks no server, unless it has reached none for about 15 s, or witnesses have ever been switched.
- `utimensat` of such a file until it is first closed, renamed, linked or looked at by another mount, and `utimensat` of the directory. After eight unlinks in a row it buffers those too, for files that were made in that directory, if at most four clients cache it. From level 15 on, it buffers `mkdir` after eight in a row. For a program that sets a file's times after closing it, as `rsync` does, it also buffers those, its mode and owner, and the rename of such a file of up to 256 KiB to a free name in its directory. That rename follows the file's bytes, and is lost if they are.
- While the store refuses the logs, its reads fail if they need a change that another mount was answered early. That includes a directory's times, so no path leads through a directory in which such a change was made.
- A takeover that reaches neither witness takes about one more read lease, or half of one if both have restarted, as after a power cut. It is called a *blind fence*, and
- So one server killed or silent costs at most 4 s with the default leases. Calls that wait for a silent mount do not delay the other calls
- The kernel keeps names, present and absent, until they change. A mount cannot drop one while a call has its directory locked, and another mount's change does not wait for that lock. Instead, paths through that directory on this mount wait until the old name has been dropped. A kernel that lacks what this takes keeps no names at all: each then costs a request, and `baton status` warns of `uncached_names`. Working directories and whatever is mounted inside the file system stay as they are unless their own names change.
- A mount passes over a silent or slow gateway within 100 ms, provided that the store is quick. One with direct access that reaches the servers but not the store sends its blocks by way of a gateway or a server, after a quarter of a read lease, and says so in its log.
- **A process that has lost a lock changes nothing,** on that mount, until it has unlocked the file, closed it or locked any of those bytes anew. Every change by path gets `EIO`, and so does opening the locked file with `O_RDWR`. It can be opened only to read or only to write, so as to be locked anew, also with `O_TRUNC` if it is empty anyway.
- `fsync` of each descriptor that was open for writing at the time. A lost create makes its directory incomplete until the mount has made that name again or the directory is removed, and lost attributes make their file incomplete until the mount sets its attributes again.
- The mount logs each loss by its path. `baton losses` lists them, and ends those that an operator acknowledges. The mount never forgets one by itself: with 16,384 incomplete files it stops buffering, so that each
- `unlink`, or replacing it. Works, and discards the kept writes once no mount has the file open. A mount that was frozen with it open then gets `ESTALE` (K43). The same.
- A store gets `SIGBUS` too if it needs a page while another mount keeps writes to the file, or the store refuses the logs.
- those reads fail on every mount that holds any lock. A directory's times and link count are still shown as they are stored.
- After an append at offset -1, the position is then that append's start (W4). A mount that may not use io_uring itself refuses all uncached calls of rings, unless it has `-o ring_pages`.
- A shared `flock` that cannot become exclusive at once is given up, whether or not the call waits, as on a local disk.
- A `flock` or a lock of an open file description refuses nobody once its last `close` has returned, unless its mount falls silent just then. Before a call is told of a conflict, the file's other holders see to their closes. `LOCK_UN` and `F_UNLCK` take effect before they return.
- On their own mount, stores are seen at once by `read` and `SEEK_DATA`, and come before a later `utimensat`. A file that may have any never shows an `st_blocks` of zero.
- Linux keeps one copy of each directory. When another mount has given a directory a new parent, this mount must move its copy, which it cannot do while a `rename` between directories is under way here, or either parent is locked. After 0.1 s a call then works on a second copy, and does not fail. But:
- `getcwd` there, or below it, can give the old path, `ENOENT` or a made-up name until the copy has moved (W9). The other mount's `rename` or `rmdir` waits for that, for up to half a read lease, if the directory is a working directory, is open, or has been used within three read leases. It does not wait for a mount that is cut off, nor for more than 50 ms for one that is itself making a rename, or a change in the old parent.
- A `chdir` that meets a second copy waits for the move, for up to a second. If it meets one again, or after an `fchdir` into one, `getcwd` fails. Everything else works there.
- A file stops counting when its last name goes. If it is written after that, it counts until its writer closes it.
- A snapshot has every change that had returned before `create` began, since each writer is made to flush first. A writer that is silent for a read lease, cannot flush, or takes over half a write lease is not waited for, and is counted in `unflushed`. A silent one that has shown its buffered size is waited for up to that half.
- A schedule's rule takes one in each period, and then deletes its oldest. Periods are in UTC, weeks begin on Thursday, and missed ones are not made up. The snapshots of a dropped rule stay.
- A change of names that has had to wait is judged by the mode, owner and ACLs that its directory has when it is made.
- A buffered write's ctime moves again when it is committed, if that takes over 5 s or the writer's clock is ahead of the server's.
- File handles (`name_to_handle_at`) outlive the kernel's cache, and with `-o file_handles=FILE` the mount too, within limits. Only the root's outlives `baton adopt`.
- **Kernel threads are outside every container,** so a mount in one cannot back a loop device, nor be exported by the kernel's NFS server.
- Two mounts on one machine that each write a file from the other's mapping of it hold each other up for about two seconds at a time.
- Renaming a directory waits up to an eighth of a second for its mount's writes elsewhere, and a quarter for its mappings. If the directory has more than 250,000 names or 2,500 directories below it, it waits for all of them.
- A file stays incomplete if another mount has written it again, or if a mapping has stored into a lost byte the value that it showed already. Acknowledge it with `baton losses`.
- `baton losses` needs the servers to find paths, and waits while they are away. While the store keeps them from answering, a file is named as it was last opened, or by its id if the kernel has forgotten it.
- A shard records 32,768 losses, and after that one for each subtree. A root-squashed credential can acknowledge only its own.
- **The mount lists directories itself,** to renew files' attributes, which still time out with the lease, and names that have been taken back.
- **`ls -l` costs a request for each file** whose attributes have been renewed since the last one, because the kernel then asks for its ACL again.
- **A caller that is killed while its change waits** makes the mount drop all its names.
- Of two contrary options the later wins. Options about atime, `allow_other` and `default_permissions` are accepted and change nothing. In fstab write `allow_suid` and `allow_dev`, since `mount` does not pass `suid` and `dev` on. A credential is renewed in place. To change the options, unmount. A remount changes only `ro`, `nosuid`, `nodev`, `noexec` and `nosymfollow`, and fails if it is given any other. So does a second `mount` that differs from the first.
- Where the kernel does not pass `sync` on, as in 6.1 and 6.12, a mount that is killed leaves a few lines about I/O errors of its loop device in the kernel's log, and more until it is unmounted. No disk is at fault: a small process, `fuse-heir`, stays for that long in order to fail every `syncfs`.

### Operating
- A busy shard's log fills one placement group so fast that a daemon which was away for ten seconds must be backfilled. If a second is lost before that is done, the shard waits for it. So let the metadata pool recover at full speed: where SSDs or virtual disks report themselves as rotating, set
- `--write-lease` (20 s) is how long a client may be cut off before it loses its unsynced writes and its locks. A read lease is 200 ms to 5 minutes, and a write lease at most 4 hours.
- A server joins by starting. The first owns everything, and the balancer spreads directories out as load arrives. Once it has had to move load out of three children of one directory, such as `/shots`, it also deals out the cold ones, and new ones within seconds of their `mkdir`.
- the caches add up. A block that stays hot is served by all. Blocks of up to 1 MiB that have just been stored may take half of the cache. Gateways also serve the listings and small files of quiet directories that many mounts read. Mounts can also use the store directly; one that does keeps to that until it is remounted.
- A `PATH` starts at the file system's root, unless it leads into one of this machine's mounts. Then it names its cluster too, which is that of the innermost mount, and the mount itself is not touched, so this works while it is stuck. If no server is left at the addresses that it was mounted with, `--cluster` must name that file system. Write `baton:/film` to insist on the first meaning.
- A volume is a directory in the root with its own usage, quota and credentials. It takes level 14 and an admin's credential. It starts empty, with mode 755, and belongs to whoever made it.
- **It is read-only** (`EROFS`, also for an exclusive lock, though `access` goes by the mode), under the owners, modes and ACLs of its time. A later `chmod` does not close a file there. Its files have inode numbers of their own, which need 64 bits.
- Files with several names are noted in a temporary file in `$TMPDIR`.
- reason. A server is healthy while all its shards serve; a gateway, while the store answers; a mount, while the root's server and the store answer within 2 s. None is healthy while it has a problem that is an error. When the store fails, all of them are unhealthy together, so page someone and restart nothing.
- A **problem** has a kind, a subject, a start and advice. It is logged once, and shown by `baton status`, `/health`, `top`, the web page and `baton_problems{kind}` for as long as it lasts, which W109 breaks. Mounts pass theirs on to a server, which shows them only as warnings, since it cannot check them. A process that is still waiting for the store at its start answers 503.
- Logs go to standard error, and with `--log-format json` as one object a line. `BATON_LOG=debug` says more. A server or gateway logs at most 1,000 lines of one kind in a minute, and says when it leaves some out. A log that is full, closed or not being read neither ends a process nor holds it up. Lines are left out, and the log says how many once it takes them again. A command whose report is lost to a full disk fails.
- `EIO`. It succeeds only once every shard has logged it, so no takeover or move undoes it. Only then does it free the locks. If it fails, they last until the client gives them up or its write lease ends. The client is not banned. For that, revoke its credential.
- Restart servers. One at a time, waiting until `baton status` shows no stand-in. No call fails. `systemctl restart` and plain `kill` let the server hand its shard over first, so calls wait a fraction of a second, which H94 breaks with only two servers; `kill -9` costs its writers a read lease. With witnesses, a server exits with an error if it has changes that were answered and that the store has not taken.
- Retire a server. `baton drain SERVER`, stop it, and `baton forget SERVER`, which takes level 15. It then counts for no majority. Its empty shard runs on at another server until a new one joins.
- `baton up` refuses a copy of a cluster's directory that names the original's store, or links to it, and a store that another directory's cluster is serving. With witnesses, `baton down` waits up to a minute for the servers, and fails if one could not store its early answers.
- A server is cut off from the store, from one of its daemons or from most servers. Its shard goes to the others. If it has lost only the data store, that happens once it tries to take a shard. Mend the network.
- A server takes or makes no new connections, or loses large packets to all servers or to the store. The others take its shard. With only two servers, that happens only if the fault lies on its way to the store. Look at its firewall, its MTU and its limit on open files.
- A server's clock is over five minutes off. It goes by the clocks of a majority, and logs that. Of two servers, the one whose clock has jumped, or that has been restarted with a wrong one, goes by the other. Set its clock.
- A daemon of RADOS freezes. Late appends, uploads and reads are tried in another place, so most syncs go on. That takes level 14, and more than three daemons. Uncached reads of its groups, and takeovers, wait until Ceph has marked it down. Nothing.
- The store is slow or away. `status` says "waiting for the store", and `df` waits. Reads go on for as long as the store can be read, and about a second more. Nobody is expired. A takeover waits for both halves of the store. Mend the store, and leave the servers alone.
- A request or a background job spins. Its shard is started anew within two seconds, and other calls wait about four. That one task waits for ten, and is then refused as below. Restart the server, which has a thread that still spins, and report its log.
- Its memory does not grow with the files. If anything looks wrong, as it often does while files are changing, it looks up to three more times. It follows up at most 300,000 problems, and says if there were more. `--resume FILE` saves its progress every 5 s, and goes on from there. It also checks the names, layouts and blocks that only snapshots keep, but not their link counts.
- 100 ms only while such reads take up to 20 ms. It also takes longer, up to a read lease, for the requests beyond the 128 that a process may hedge in one burst. A gateway that gets no processor for that long is passed over too, and the store then does its work twice.
- A mount with direct access sends a block by a gateway or server as well, one at a time, if it is a quarter of a write lease late and another mount waits for it. That adds to the work of an overloaded store.
- A writer that has used up `--uncommitted-per-session` or `--uncommitted-per-credential` is slowed to a few blocks a second. If a gateway dies just as a mount gives blocks up, they count against those limits until their file is closed or has more committed. With limits far below the defaults, that can stop writers meanwhile (K64).
- `bench night` leaves out `store_read_bytes_per_task` and `store_writes_per_task` when its mounts open the store by default, and misses their traffic when they are given `-o direct`.

### Copies
- Always put a backup into an empty store. `adopt` refuses one that was copied over later metadata, unless the later logs are still whole, and then the later state is served. A shard refuses it too, even if nobody has run `adopt`.
- Then issue new credentials, start the servers and gateways, and mount again. `adopt` refuses, and changes nothing, while any shard is using either half, or if the halves are those of two file systems, such as a drill's and its original's. If it is interrupted, run it again.
- Without `--in-place` it refuses a sound store that has been served and is still where `format` or `adopt` left it.
- A data store that was left for a fresh copy by mistake can be adopted again.
- No earlier credential is good. An older list of revocations would let a revoked one back in, and one that was issued for a drill would be good for the original.
- A server or gateway that was only frozen or cut off ends, and says why. It would delete the copy's blocks.
- A mount that was left running gets no answer. It fails its calls if it reaches, without TLS, a server that has taken its data store over, and otherwise they wait. Its files and locks are of a past that was given up.
- New inode numbers jump by 2^46. No number of that past is used twice, unless the same backup of both halves was adopted before (W106).
- Log records beyond the first missing one are deleted. The log would grow into them.
- With another `CEPH_CONF`, `AWS_ENDPOINT` or disk, the same URL names another store. So a file system is known by its id and by where its stores physically are: a Ceph cluster's id with a pool's number, a directory's disk with its inode and time of birth, or a bucket's name. A mount, the library, `gc` and `fsck` compare both with what the servers have, and refuse a store that differs:
- Before it deletes anything, `gc` also writes a scratch object, and has a server look for it. So do a gateway and a direct mount, which store no block until it has been found; a gateway that may not delete leaves it behind, as `data/probe.*`. Every link is checked by id and site, with and without TLS. So the processes of a copy never work with those of its original, even if nobody has adopted it. L5 is the exception. A server has the other servers look for its scratch objects, and ends if one does not find them. On S3, if no server has used its endpoint before, it also looks at the endpoints that they have used, and waits until one of those or a server vouches for it.
- If only one half of the store is a copy, no server serves it until it is adopted.

### Hostile clients
- One that is refused `authority` treats its whole store as refused, and one that gets no answer asks the other servers. To the cluster the client has then gone silent: its caches
- No right to write passes to another credential but its renewal, and shards forget its sessions and their records once no renewal is valid.
- It can begin links and renames that span shards, and be slow about them. Each call on a file or directory that it may link to, rename or remove can so be made to wait for a write lease, after which a shard gives the operation up. That includes root's files in a directory that it may write and that is not sticky. A change of any other directory's mode or place waits a quarter of a read lease, and the time to log an abort.
- With any credential, it can keep a shard from taking or giving up subtrees, by leaving so many sessions and records on several shards that one would have more than twice its limit, or a bundle more than 192 MiB of them.
- No time counts while those blocks take more than a read lease, and a refusal starts the count again. So does a move or a takeover.
- Nor does it count while the shard puts off the writer's change of that file, or while its flushes are slow in coming, or while a gateway or a server says that it keeps that session's uploads waiting, unless the session has used up its own allowance. But this stretches the limit to **sixteen times** at most.
- At a gateway: memory for calls under way, each counted as 64 KiB at least. For a session: 64 MiB a connection, and 16 probes. For a credential: Three quarters of `--block-buffers`, and half of that for uploads.
- At a gateway: time to send or take one block, or to begin one that was asked for. For a session: 10 s, and 10 more each time that those have carried 64 KiB, up to 11 minutes.
- At a gateway: overdrafts, each of 32 MiB or 4,096 blocks at most. For a session: One for each GiB of the limit above, and at least one. Writers without the right to buffer have as many again. For a credential: The same.
- At a gateway: blocks that are given up and not yet deleted. For a session: 2,048. For a credential: 32,768.
- Within seconds a server tells the gateway which uploads are committed, and deletes those that never can be. A gateway that restarts forgets what it had counted, and those blocks are found when their writer's hold expires, or by the daily sweep.
- A server greets 4,096 callers at a time, or fewer if `--memory` is small. More wait their turn. It then drops the oldest of many from an address from which nobody has got in for 2 s.
- Once callers have waited for 2 s while next to nobody got in, it drops one that says nothing, or else the oldest of all, until none has had to wait for a second. Addresses share its relays as credentials share connections.

### The wire
- A client keeps three connections on which it surveys the cluster, and asks them in turn. Heartbeats, witnesses and echoes name the server that they are for. An `Echo` is sent back as it came, and shows whether a way carries large packets (`io/net/src/dialer/ways.rs`). Beside their heartbeats, servers tell each other whom they cannot dial, whom they can, and that they will say no more (`nodes/server/src/gossip.rs`).
- `Watched`. Tells a writer, ahead of a grant or a `FlushRequest`, that another session holds or watches the file. Until a flush finds nobody else, a mount then commits each write that begins a new page and sends `CatchUp`, and asks for a `Warn` before the first other write after each read.
- `Warned`. `Warn`. The shard tells a follower that the writer has buffered writes. It shuts that file's gate and drops its pages, or catches up. With 64 followers or more, the writer commits and sends `CatchUp` instead.
- `Watching`. Says that a file is open here with neither a capability nor a hold, ahead of the answer to the revocation of its inode or its home, and again every *R*/4. It counts as a hold does for *R*, and a move carries it. Whoever caches an inode when its owner changes, or a directory when any attribute is set, is taken to have said it.
- A gateway that has no memory for a write answers `Invited` when it has, and the client then sends the write again, and `Announce`s its next ones. A write that is answered `OverLimit` waits until its batch is the next that its file commits, and goes again as `Overdraw`. A hold's blocks commit in the order of their numbers. Each has twelve, and on RADOS a late upload is repeated under the next. A gateway that serves over 120 MiB a second of one block answers `Hot`, and the client then asks another at random.
- The last step is for the calls that Linux answers without asking the mount, such as `splice`. It waits for at most *R*. An ordinary `read` does not depend on it. If that is not done *R*/2 after a flush or a truncate, or when the file moves, the shard sends `CatchUp` by itself.
- heartbeat. While appends stall, a read of the claim that finds the claim unchanged is good for a shorter lease, of 9/16 *R*, in which the shard answers only reads. While appends succeed, that lease is good for changes too: after each, for ½ *R* longer than they have lately taken, of which at most ¼ *W* counts. So a store that takes longer than *R* for each write only slows them.
- If reads of the claim take over ¼ *R* too, both kinds of lease have gaps. Once two appends in a row have taken over ½ *R*, each record then carries an **extension**: as long as they took, and as long again up to ¼ *W*. The shard's lease on that record is so much longer. A successor that finds it last serves nobody until the extension has passed, and its fence carries what is left of it. No checkpoint is named that would cover such a last record.
- With witnesses, the server then waits until the store has the edits that it holds for others. It fails if those, or its own early answers, are not stored in time.
- If later starts of both witnesses answer the `Seal`, early answers have stopped already, and the wait is shorter by the lease from the claim.
