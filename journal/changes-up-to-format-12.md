# The changes up to store format 12

This was the changelog from `cb817b4` to `e4e4725c`.

## Before you upgrade

- **Old stores must be reformatted.** The store's format is now 12, and was 6. No tool converts it. Format a new store, and copy the files from a mount of the old release to a mount of the new one.
- **Old and new programs cannot talk to each other.** The wire's version is now 14, and was 5.
- The package's servers now run with `--keyless`, so file data passes through them unless you start [gateways](../docs/operations.md#3-the-gateways) or mount with `-o direct`.
- Servers refuse metadata that has been copied to another place or rolled back. [`baton adopt`](../docs/recovery.md#restoring-a-copy-of-the-metadata) accepts it on purpose.
- `baton adopt` makes a copy a file system of its own: its credentials must be issued again, and its mounts made again.
- `baton adopt` refuses a sound store that is still where its servers have used it, unless it is given `--in-place`. It also refuses a backup that was copied over later metadata: put it into an empty store.
- `baton up` refuses a copy of a cluster's directory that names the original's store, or links to it.
- With witnesses, a server that is told to stop first stores its early answers, and exits with an error if it cannot. `baton down` waits up to a minute for that, and then fails too.
- Servers, gateways and mounts ignore `SIGHUP`, so one in the foreground outlives its terminal. Stop them with `SIGTERM`.
- Mounts note who has locks in `/run/baton`, or for an ordinary user under `/run/user`. A process that had a lock on a mount that has died can change nothing through the next one, until it closes that file or locks it anew.
- No `baton` process has huge pages. That costs a saturated server about a fifth of its lookups.
- On S3, a server refuses a copy of the bucket at another endpoint. With an endpoint that no server has used, it [waits until somebody vouches for it](../docs/recovery.md#when-a-url-leads-to-the-wrong-store).
- With a root-squashed credential, a hard link to another user's file takes the rights to read and write it, whatever `fs.protected_hardlinks` says on the client.
- **A mount without a loop device refuses shared mappings of files that are open for writing,** since `syncfs` could not save their stores. `-o loose_mappings` allows them as before, as SQLite's WAL mode needs.
- **File handles go stale** once at this upgrade, and at every `baton adopt`.
- A second `mount` at the same path fails if its options or its credential differ. So after a change of fstab or of a credential's file, `mount -a` fails until that mount has been unmounted.
- `df` waits through an outage, and so does whatever else calls `statfs`, such as `umount` without `-l` or `-f`.
- When a mount's process dies, its mappings and the programs that run from it as a rule get `SIGBUS`.
- While the store refuses a log, a mount that holds any lock [fails to read](../docs/limits.md#a-store-that-is-full-or-refuses) some files that were changed in the first second, and their mappings get `SIGBUS`.
- With witnesses, a change of a file that has just been closed now waits for the store. On a slow store, `tar x` and `cp -a` of tiny files took a quarter longer.
- A server lists the logs as it starts, for up to 2 s on RADOS and 30 s elsewhere. Gateways and direct mounts write a scratch object as they start.
- A directory store keeps back an eighth of its disk's inodes, up to 262,144, and a radosgw bucket as much of its quota of objects. **Set a disabled quota of objects to -1,** or it is enforced. What root writes into a directory store goes to the store's owner.
- `baton web` answers only to host names that it knows. Give any others with `--host`.

## The last changes of the wire and the store

[protocol.md](../docs/protocol.md) and [format.md](../docs/format.md) describe both as they are now.

- **Wire 14.** A request says whether its session holds a lock, and `Flushing` whether blocks are being uploaded. A change of attributes can presume the ACL. A server that is waiting for its store says so when it is asked.
- **Wire 13.** A change of names carries a digest of its directory's rules. A shard says `Owns` to a client whose renewals have gone astray, and tells `fsck` how often a head has been written. An echo names its server.
  Heartbeats say whether a clock has kept to the agreed time, and who stands in for a damaged claim. Servers have three new messages: `Unlinkable`, `Linkable` and `Farewell`. Bundles change with the stored state.
- **Store 12.** A completion record names its credential. Checkpoints and bundles carry the revocations and the counts of heads, which `HeadCount` edits and `Child` keys have too. A hold has its holder's last word apart from a grace's renewal, and notes that it has moved.
  Transactions carry the digest of rules, and a strike says whether it is proven. `end/N` is swapped, and `pulse/N` has padding. A RADOS pool with little room has `data/tally`.

## Added

- **Gateways** (`baton gateway`) carry and cache file data, so that mounts need no keys to the store.
- **Servers check modes, ACLs and sticky bits** for root-squashed credentials, which can list their users and groups (`--users`, `--groups`). A squashed root is `nobody` for every open and change. Old credentials must be issued again.
- **`--memory`** bounds all that clients can make a server or a gateway hold. A flood from one credential no longer holds up the requests of another.
- Every extent holds its block's BLAKE3 hash, so a forged block gives `EIO`.
- **Witnesses** (`baton format --witnesses on`, off by default) let a server answer changes of names and attributes ahead of the store. A mount can decline that with `-o dirsync`.
- **Long names** (`-o long_names`, off by default) let the kernel keep names until they change.
- Servers, gateways and mounts report their **problems**, which `baton status`, `/health`, the metrics and the web page show.
- A request or a background job that has killed a server is put in quarantine for a day, which `baton quarantine` lists and clears.
- File handles outlive the kernel's cache, and with `-o file_handles=FILE` the mount too.
- `baton losses` lists the files whose writes a mount has lost or is keeping, by path, and acknowledges losses.
- The package has a helper for `umount`, which outwaits the mount's brief calls on itself.
- `baton web --password-file` asks for a password.
- There are new benchmarks of everyday work and of a file with very many extents. Benchmarks now run their load as an ordinary user.
- [protocol.md](../docs/protocol.md), [format.md](../docs/format.md), [limits.md](../docs/limits.md) and [linux.md](../docs/linux.md) are new.

## Changed

- A mount [expires as a whole](../docs/semantics.md#when-a-mount-expires). Nothing that it began or opened before then changes anything afterwards.
- A [lost write](../docs/semantics.md#when-a-write-is-lost) fails every sync, rename and link that covers it, until the file is written again or removed.
- A store that [refuses](../docs/semantics.md#when-the-store-says-no) fails the calls that need it with `EIO` or `ENOSPC`. RADOS and S3 keep room for removing files when they are full.
- Servers and mounts wait for a store that is slow to start.
- A mount buffers only what it can flush in a quarter of a write lease, and passes over a gateway that has too little bandwidth.
- Flow control counts bytes, and a request that waits for another client no longer holds up others. Waiters for a lock are served in order.
- A truncate or punch of millions of extents takes effect at once, and frees them in the background. A shard's work in one turn, its log records, its holds and a directory's head now have bounds.
- The shard is made of components that check their own invariants, and most private names have given way to the field's usual words.

## Fixed

- `baton adopt` gave the original metadata an old copy of its data store, if that was a bucket of the same name at another endpoint, or from before the servers' first start.
- `baton up` of an old directory enrolled its servers in another file system, if its URL had come to lead there.
- A command that is given a path in a mount now goes by `--cluster` if the mount's servers have new addresses. A `..` that leaves a mount, and a mount that has been moved into another, led to the wrong file system.
- One object whose inode a directory store's disk could not read ended every listing, and changes waited for ever if it had to be replaced. They now fail with `EIO` if Linux cannot replace it.
- A radosgw bucket that had reached its quota of objects could not be emptied.
- With thousands of subtrees, a move or a drain stalled its shard for seconds, and could stop one server after another.
- After `baton evict`, that mount got `ESTALE` for the files that it had open for reading, if they had long been removed or replaced.
- Calls that waited for a healthy writer failed with `EIO` once its blocks had been held up for one write lease. They now wait for sixteen.
- Through a gateway or a server, a connection below 3.4 Mbit/s never carried a whole block.
- A mount that started while all servers were waiting for the store ended at once. It now waits with them.
- The client library's `stat` showed a size and an mtime that were not committed, and that other clients could then see go backward.
- On S3, a server whose clock jumped by a quarter of an hour failed calls with `EIO`. They now wait for another server.
- An object that a directory store's disk could not read made calls wait for ever. It now counts as damaged, and gives `EIO`.
- A change that failed as the store began to refuse its log could be made after its lock's next holder had read the older state. That read now fails, on every mount that holds a lock. A rename between shards that had failed in this way could still be made when the store recovered.
- An unlock waited for up to half a write lease if a process on its mount had been killed just as the store became full or refused.
- With witnesses, if three servers died just after a mount had closed a file or given up a directory, other mounts waited a write lease for it. Giving up a hold now waits for the store.
- A directory store whose disk ran out of inodes could not be emptied, and its servers could not start again.
- `statfs` failed during an outage. It now waits, as other calls do.
- After `seekdir`, a listing could show names that had been removed long before.
- A caller that its mount cannot see could get `ESTALE` for a new link or a renamed file,
  `EINVAL` for a cycle that was gone, and `EACCES` in spite of `CAP_DAC_OVERRIDE` after another mount's `chmod`. [Less of that remains](../README.md#known-issues).
- A waiting `touch`, or change of a `user.` attribute, was still made after another mount had taken its user out of the file's ACL. A `chmod` could undo another mount's change of an ACL.
- A file's new owner could get `EPERM` for a `link`, for `utime`, `utimes`, `futimesat` or `setxattrat`, or for a removal or a rename in a sticky directory, if the file's attributes took over 20 ms to come.
- With one mount inside another, commands that were given a path went to the wrong file system, and `baton losses` showed no loss of the inner one.
- `baton up` of an old directory ended a cluster that another directory was running on its store. It now refuses.
- `getcwd` stayed behind a process's own renames, after its mount had missed another's. That is now rare. On Linux 6.19 to 7.0, `link` could give `ENOENT` while another name of its file was being removed.
- A handled signal of a caller that its mount cannot see failed a slow change of names, although the mount had heard that it was made.
- The first call on a mount could enter a root that was closed to its user, if the mount could not reach that root within 10 s. A mount hung if its mountpoint was named by a symbolic link that led through it.
- The client library's rename of a name to itself could succeed under `NoReplace`, if another client had just made that name.
- A backup that was copied over later metadata was adopted, and served mixed with it: a file had two names and one link, or a new directory held old files. `baton adopt` now refuses it, also a snapshot of running servers, and so do servers [if they can list the logs](bugs/L68-backup-on-top-unnoticed.md).
- `baton adopt` accepted the metadata of a stopped original if the URL lacked its `,data=`.
- What root wrote into another user's directory store was unreadable to the servers, so its `baton credential revoke` had no effect.
- After a revocation, `baton losses` and the unmount did not name the files whose writes were lost.
- A file handle could lead to another file once a backup had been restored twice.
- `baton fsck` reported nothing if a shard could not start, checked pages that a move of the metadata had left behind, and could miscount links beside renames.
- A dead server's damaged `pulse/N` kept a minority of the servers from taking any shard.
- A mount or a gateway whose store was an image of the servers' disk or Ceph cluster put its blocks there.
- A second `mount` at the same path succeeded although its options or its credential differed, and changed nothing.
- `baton status` named only the first of the damaged blocks that a mount met within 5 s.
- `baton up` on a copy of a cluster's directory served the original's store, if that had been given with `--store` or by a symbolic link.
- With `--witnesses on`, a server that was told to stop exited with 0 although answered changes were not stored.
- A successor that alone could not reach the data store kept every other server from taking the shard, and `baton status` blamed the metadata store.
- In a directory store, every change of every shard waited for the same two locks in the kernel.
- A process that had lost a lock could still change the locked file through a page of its successor on the same mount: by a store, or before Linux 6.6 by a `write` that was refused.
- On a mount that was slow to drop a page, a `read` beside a `truncate` could give zeros or a mapping show what had been cut off, and before Linux 6.6 a `write` that failed could stay in a mapping or undo its stores.
- Before Linux 6.6, a short append of a caller that the mount cannot see could be torn.
- A file's ctime moved when its buffered writes were committed, although nothing had changed it.
- A directory's head that went back together with its anchor was believed. A deposed server's late write could lower the note of a log's end.
- A takeover while the data store was away could serve a log that had lost its end. It now waits for the data store.
- A revoked `server` credential could pose as a server. A server now always answers with one that it signs for itself, and `--credential` is only for its own calls.
- On S3, a leaf, a checkpoint or a compacted block whose write was answered with 409 counted as stored. A bucket that had moved to a server which ignores conditions was served.
- Several fast uploaders could overfill a small RADOS pool. They now share one pace.
- Two mounts that made the same `rename` at once could both succeed, and one of two exchanges could be lost. A `rename` could give `ENOTEMPTY` or `EINVAL` after another mount had moved a directory.
- `getcwd` gave the old path for a moment after another mount's `rename` had returned. A directory's rename now takes one more round trip, and waits up to half a read lease for the mounts that use it.
- `sendfile` and its like, and mappings, were stale on a mount that was cut off or frozen, had the file open for writing, and had been evicted.
- On an ordinary user's mount, `sendfile` and its like could give zeros or miss a synced append, and `lseek` could give an old end. Once such a mount is detached, they fail where it cannot know.
- A call that came while a mount was starting was judged by a made-up mode of the root. It could get `EACCES`, or enter a root that is closed to it. On Linux 6.19 to 7.0, an ordinary user's mount did not notice that it must let the kernel keep no names.
- If a mount could not see a caller that wrote a file in sequence, all of its writes could fail with `EINTR` or `EAGAIN` after another mount's truncate.
- `sendfile` and its like missed a synced append if their mount was cut off twice while it fetched an earlier part of the file. They and mappings could also fail at its end then, or wait for a minute.
- `RWF_APPEND` of a 32-bit program overwrote other mounts' appends. The mount now knows the calls of such programs wherever it looks at a caller.
- After a mount's process had been killed, `sendfile` and its like, and mappings, went on showing its cached pages for ever. They now fail, [with a few exceptions](../README.md#known-issues).
- Before Linux 6.16, stores into a mapping were lost behind a starved `fsync`, `close` or `truncate`. Other mounts now wait for such a thread.
- After an outage, or if it was starved as one began, `lseek` could give a size that the mount had invented. A mount with thousands of open files now invents their sizes earlier.
- `SEEK_HOLE` showed a size that could go back while its mount was paused. It now commits buffered writes, as `stat` does.
- The new owner of a directory that root had opened, or of a file that had just been renamed, could get `EPERM`.
- A mount that gave up the stored pages of a file committed them one by one if the file was open elsewhere, or if it had no loop device. On a slow store that held other calls up for many seconds.
- `sendfile` and its like missed the writes and truncates of the library, which now wait for the mounts that have the file open.
- A mount that was starved during an outage ran out of threads, which held up its reads afterwards.
- A process that had lost a lock could change files through a child that it started afterwards. A killed process's change could be made after it had ended, so it now ends only once that cannot be.
- Appends of over 64 MiB, and long ones in a pid namespace, could be torn. One that has to let another mount in now ends with a short count. After a race between appends, the offset could be wrong for a later one too.
- Writes and truncates by io_uring or libaio no longer fail with `EINTR`, or land in a hole, when they race with another mount, [but for a few kinds](../docs/limits.md#reads-writes-and-mappings).
- `syncfs` could fail for a mapping's lost stores after `baton losses` had acknowledged them.
- Calls waited without end on a shard that could not start for damage, and behind a decided rename whose page was damaged. They now fail with `EIO`. A page that had been put back could be called missing once more.
- A crash in a replay, an import or a checkpoint would have stopped one server after another. It is now put in quarantine after the second.
- A write could fail although it had been committed, if its mount expired before it had the answer.
- A removed file with kept writes could be freed under a reader that had only just opened it, or that used the library.
- A mount that fell silent while its write waited was given a whole new write lease. A dead mount's lease never ended while each server that took its shard failed within seconds.
- `RWF_APPEND` by io_uring, or in a pid namespace, could overwrite another mount's appends, or land in a hole. Appends of up to 64 MiB land whole, however many buffers they have.
- `sendfile` and its like missed other mounts' unsynced appends, and a size could go back while its writer was paused. A write to a file that is open on another mount is now committed before it returns, and any other before a `stat` shows it. Both cost time.
- After a pause, an expiry or `umount -l`, reads could give zeros that nobody wrote, or end short of synced bytes. On a mount that is cut off, `sendfile` and its like now wait at a file's end. A starved `chmod` could throw stores away.
- A write to a file that is open on another mount now fails if the store refuses it. It used to be kept, and the other mount could show a size that later went back.
- `stat` could show a file's old size while its own mount lengthened it, after other mounts had shown the new one. A mount of an ordinary user could send zeros beyond another mount's truncate.
- `umount` could hang for good if a reader had just been killed.
- `sendfile`, `splice` and mappings could give zeros over bytes that another mount had just appended, above all at the end of an outage.
- A punch whose thread was slow to run could put zeros over another mount's later synced write, and it or a `copy_file_range` could throw a later store away. A punch now keeps other mounts' writes out until it returns.
- A `fallocate` that zeroes a range could stand still for half a minute beside a cached read and another mount's truncate.
- An append wrote all of its buffer although Linux had cut it short, at `RLIMIT_FSIZE` or at a protected page.
- An `msync` of a file's old length left out the stores into the pages that its own mount had just added.
- A mount that had only loaded from a mapping could expire after a freeze, if it was then slow to drop those pages.
- Before Linux 6.6, a process that was killed in a `write` could take another's stores into those pages with it.
- A long append could hang for good beside a mapping of the file's last page, if another mount wrote to the file.
- An older store into a mapping could undo another mount's synced write or truncate, and a read could miss stores that were being kept. A mount now takes the right to buffer for the pages of a file that it has open
  for reading and writing, so it [waits and is waited for as a writer](../docs/semantics.md#mappings). Loads alone do not make it expire.
- Mappings and `sendfile` on a frozen mount showed bytes that another mount had replaced. Each mount now has one more small process, `fuse-deputy`, which drops its pages in time, and keeps `sendfile` from ending short of a synced append.
- A cached `read` beside a `truncate` on its own mount could give zeros in place of what was cut off.
- A `read` into a shared mapping could lose its bytes, and so could one by libaio. A write with `O_SYNC`, and an `msync` of a part of a file, left out the stores into its other pages.
- On Linux 6.1, a `write` could overwrite bytes beyond its own end.
- `gc`, `fsck`, mounts and the library refuse a store that is not their cluster's, as with the wrong `CEPH_CONF`. The processes of a copy no longer work with those of its original.
- On S3, a gateway and a direct mount refuse a copy of the bucket. `adopt` refuses an outdated copy of the data store.
- `adopt` notices servers that have lost their metadata, and those that were frozen end when they wake. A restore brings back no revoked credential, and no inode number or id is used twice after it.
- A mount that has seen a later state than its store has, as after a backup was put back without `adopt`, fails its calls. Running servers bring an older authority up to date.
- A log that has lost even its very last record is refused. For that, a change takes two writes to the store in a row, where it took one, unless it is answered early.
- `format` probes a separate data store too, and refuses either half of another file system.
- A working directory that another mount had moved kept its old parent, so `../notes` was the wrong file. `link` could give `ENOENT` for a file that exists.
- A mount that cannot see its callers made the renames and removals that Linux had held back through an expiry. Its kernel now keeps no names, so paths cost more there.
- In a sticky directory, a file's former owner could remove it just after another mount's `chown`.
- A `rename` of a directory could give `ENOTEMPTY` while other mounts moved it and its parent into each other. On a mount that cannot see its callers, some calls on files that another mount had renamed gave `ESTALE`.
- A user's create, link, removal or rename that was waiting could still be made after another mount had closed the directory to that user, or made it sticky. A `touch` or a change of a `user.` attribute could outlast a `chmod` too.
- A read-only credential could fill a server's memory by watching every file. A root-squashed one could plant ACLs and attributes that Linux cannot read or remove, and stop a directory's ctime.
- A revoked credential's sessions could stop moves for an hour, and renames onto a name for minutes.
- A starved thread could bring a replaced name back. The kernel now asks the mount at each use of a name that it has had for 0.25 s, so paths cost more without `-o long_names`.
- `sendfile` and its like could miss another mount's synced write after many files of its directory had changed, or as it moved. A truncate from a machine with a slow clock set mtime back.
- An older head of the root, or the last version but one of any head, is no longer believed.
- `fsck` finds a lost or older head that a server still has in its cache, also if its anchor has gone back with it.
- `baton down` stops nothing while a mount keeps writes that the store refuses, and fails if any write was lost. It names the files.
- On S3, a removed directory no longer comes back, and a 404 that does not say `NoSuchKey` counts as an outage.
- A client that renewed its hold and never flushed kept readers waiting for ever. They now get `EIO`, or it is evicted if it ignores the shard's reminders. Shared locks can no longer flood the log, and [credentials have shares](../docs/security.md#what-a-client-can-take-of-a-server) of a shard's time and memory.
- With a root-squashed credential, a rename into a removed directory or a link of a removed file never returned. Renames from another shard could starve a listing or an `rmdir`, and a dead mount could keep its turn to rename onto a name.
- A mount on a link of a few Mbit/s expired, and lost its writes, when it flushed some hundreds of small files at once.
- A healthy mount could be evicted, with its writes and locks, because its flush was held up by the server, a gateway, damage, another client or its own thin link. A mount that answers is now never evicted, and those who have waited too long for it get `EIO`.
- A lock could pass on, after an eviction or a takeover, while its old holder's changes were still being made. It now stays until none can be. If `baton evict` fails, the client's locks last until it gives them up or its write lease ends.
- On recent Linux, `sync` and `syncfs` missed stores into mappings. On Linux 6.1 and 6.12, `syncfs` could abort a busy mount.
- A signal could be lost on a busy mount, after which its process could not be killed. Two shared `flock`s that became exclusive waited for each other for ever.
- A modified client could free any file by giving two renames one number, have a file freed under its name by using an inode number twice, strand a move with long watermarks, or exhaust a server's memory with refused renames.
  Its right to write no longer outlives its credential.
- After another mount's `chown`, a file's former owner could still change its mode, times and ACLs. A rename or removal could get past a sticky bit. Any user could hide a file from listings, and plant attributes on any file.
  A `chown` now waits for the other mounts that have the file or directory open or cached, so that its new owner is not refused there.
- A mount with about 20,000 files that it wrote or locked stopped answering, and then expired.
- A stranger's idle connections no longer keep honest callers out. `make run` starts its cluster with `--tls`, so that other users of the machine are no administrators. A mount refuses a `cache_dir` that another user could read.
- After an expiry, a process that had lost a lock went on changing files by path, and so did calls that had waited for a lock of the kernel's. Both now get errors. **Such a process must unlock, close or lock the file anew** before it can change anything.
- A lock could outlive its `close`, or have two holders. Every `close` now costs a request to the mount.
- `SIGTERM` after `umount -l` dropped buffered writes, or unmounted the next mount. A file that was only created could make its mount expire. `fsync` hid the loss of any file whose name was that of a SQLite journal.
- On Linux 6.1 and 6.12, only the first `syncfs` of a dead mount failed.
- With `buffer_names`, a directory could show its old mode or owner while the store refused a log.
- Compacting a file that used a little of each of many blocks could take a server far past `--memory`.
- Another mount could show a directory's old times after its `fsync`.
- Moves or a resignation just after a takeover made readers wait a second read lease for a writer that was dead already.
- A server kept its shard if it lost every large packet, or for half a minute if the shard's thread spun outside any request or job. One of two that was restarted with a wrong clock refused every credential.
- Calls waited for ever on a damaged claim if its last server was down, or every server had been restarted. They now fail.
- A server kept its shard if it could make no new connections, or if only its small writes reached the store. One that takes no new connections now loses it within the bound, and one that spins in a request or a job at about the bound.
- Calls hung if large packets were lost and no relay could help, or if connections to one server were reset once they had opened, or led to another.
- A mount died if it could start no thread. `SIGHUP` ended a server, a gateway or a mount, and its unsynced writes with it.
- The quarantine also covers a task that takes so much memory that its server is killed.
- Each takeover began a dead mount's write lease again, so a server that kept failing kept that mount's files from everybody.
- A mount that waited long for another's flush could lose its hold on that file, and with it its locks.
- A store that was full or refused for a moment cost buffered writes, and could corrupt a SQLite database. They are now [kept](../docs/semantics.md#when-the-store-says-no) until it takes them.
  So are writes that meet damage or the quarantine. On other mounts `stat` and `sendfile` of such a file fail, and never take it for shorter than it is.
- Calls waited without limit for a takeover, or for a rename between shards, while the store refused a log. They now fail, and a refusal is believed after half a read lease.
- While the store refused the servers' logs, directories that had just changed or were moving could not be read, nor could anything below them. Reads now go on, and a refusal that is known fails calls at once.
  Once its reserve is gone too, removals, locks and reads that need it fail instead of waiting.
- A loss in more than 64 pieces could not be mended by writing, nor any by a mapping, and SQLite could not recover a database on the mount that had lost writes to it.
- With `long_names`, a name that was replaced while a thread was looking it up could stay wrong for an hour, and a starved process or a slow `rename` could stop paths that had nothing to do with it.
- Programs could see `ESTALE` when two users opened one new file, when they met a directory that another mount had moved, and from a change of attributes that had been made.
- A slow or busy store or gateway made writers lose their files, and so could a gateway's limit on uncommitted blocks. Calls now wait, also for a data store that is away, where they gave `EIO` after three write leases.
- A mount that was stopped with `SIGTERM` lost what had been stored into its live mappings.
- Before Linux 6.16, `rename`, `link` and an `fsync` after an expiry could miss stores into a mapping that the kernel had just begun to write back, and another mount's write could be mixed with them.
- In a user namespace, `splice`, `sendfile` and `copy_file_range` could give zeros beyond another mount's truncate.
- Before Linux 6.6, an append through a descriptor that can also read was torn if a page of its buffer was reclaimed just then.
- A server that had been frozen through a takeover could answer changes when it woke, if the store had lost its successor's fence.
- A server that came back while the store still kept it waiting made the others hand its shard round among themselves.
- After an expiry, one idle old descriptor made the mount drop the stores of new mappings, which corrupted SQLite databases in WAL mode, and refuse `fchmod` on new descriptors.
  An old mapping whose stores are lost now gets `SIGBUS`. Calls by path that wait through an expiry fail, with `EIO` or `ENOMEM`, even if they only read.
- On a mount in a pid namespace of its own, calls whose requests had waited through an expiry could destroy another mount's files, a waiting process could not be killed, and a lock could outlive its process.
- Killing one process could fail the write-back of another's mapping, and a lookup could wait for as long as the store was full.
- An older version of a directory's object was believed, so newer names vanished and their blocks could be collected. It is now reported as damage.
- With witnesses, a successor that was cut off from both of them lost early answers, and the first two servers to start became the witnesses of all the others.
- A caller that got no processor just after creating a file could make its mount cut off what was stored into that file under another name.
- On Linux 6.1 and 6.12, `sync` and `syncfs` succeeded and did nothing. A mount now tries what its kernel can do, and [says what it lacks](../docs/deploying.md#what-a-mount-needs).
- A lost directory object was taken for an empty directory, and a log that had lost its end for a whole one. Both are now reported, and their blocks are kept.
- `splice`, `sendfile`, `copy_file_range`, io_uring and libaio could stop at an old end of file after another mount had synced, or give zeros beyond the end after it had truncated.
- The write-back of a mapped page could undo other writes to that page. It now writes exactly the bytes that were stored, on every kernel. The copies of pages that this takes can grow to an eighth of the machine's memory.
- A failed asynchronous write could cut off another mount's data, and a truncate through io_uring could do nothing, where the mount could not see its caller. Such a truncate is now made, or fails and can be tried again.
- Stores into bytes that another mount had just appended were lost although `msync` succeeded, and a mapping could get `SIGBUS` within the size that `stat` had given.
- `SEEK_DATA` and `st_blocks` missed stores that were not yet written back, so `cp` and `tar -S` copied zeros. So did `read` through `a+` before Linux 6.6. Their write-back also undid a later `utimensat`.
- A store into a mapping and another mount's write of the same bytes could leave a mixture of the two. The stores are now committed first.
- On a full store, `msync`, `munmap` and a kill could hang once a mount kept 256 MiB of stores. The mapping now gets `SIGBUS` at its next page.
- Other mounts could read and write past a mapping's kept stores, if the store refused the logs too or two mounts kept stores into one file.
- Two mounts that truncated a file which both had mapped could wait for a read lease.
- A client that dialled a server just as it froze could wait for seconds, and be taken for silent meanwhile.
- A change could wait two read leases for one frozen client.
- Removals from a full store could use up its reserve, and a mount that crashed while a read was waiting hung its callers.
- For a tenth of a second after room had been made in a full directory store, creates and small writes still failed with `ENOSPC`, even after a large write had succeeded.
- A log that was full or closed ended its server, gateway or mount, and one that nobody read stopped it. Lines are now left out instead.
- With `cache_dir`, a short outage while over 512 files were being read hung the mount for good.
- A checkpoint that was too large for RADOS stopped its shard's checkpoints for good, and one that took over 10 s to read kept the shard from starting. Checkpoints are now stored in parts,
  and `status` shows a log that is not being trimmed.
- Calls waited for ever after servers had moved to new addresses, while names were slow to resolve, behind a frozen relay, and where large packets were lost.
- A server that reached only one of its peers took its shard back from the majority again and again.
- A server kept its shard although it had lost one of the store's daemons, took no new connections, had a clock that was far off, or no longer ran the shard's thread.
- Uploads stopped for good if two gateways had lost the store, or one had lost the servers. So did all changes, if the store took over a read lease for each write.
- A call whose thread was starved through an expiry took effect after it, and new calls failed for seconds after an expiry on a crowded machine. A mount could not see a process whose name is not UTF-8.
- A process whose mount had been killed or replaced went on changing files through the next mount, although its lock had passed on.
- A mount with a umask of 0 left `/run/baton` open to every user. One whose mountpoint was named by a path through itself, as `../film` is in `/film`, hung.
- `SIGQUIT`, `SIGABRT`, and a fatal signal that followed a handled one ended no wait. Thousands of lost locks held up every change on their mount, and a mount with tens of thousands of open files took minutes to stop.
- After a short outage, a mount with over 2,048 mapped files that another mount changes could hang for good. One with tens of thousands of open files could stay overloaded after an expiry, and is still slow to recover.
- A mount that was stopped or aborted gave up its locks while their holders' changes could still be made. A descriptor that had never written could make its mount expire.
- On a very slow store, a healthy mount could expire, and calls could fail behind a writer that was waiting for the log.
- Calls waited without end if the store was slow for reads as well as for writes. The only server that still had the store took no shards if it reached few of its peers. Of two servers, one whose clock had jumped refused every credential.
- Before Linux 6.16, or without a loop device, a truncate beside a read or a mapping of the same file could hold up other mounts' writes for two seconds at a time.
- A healthy mount could lose its writes and locks, or an open file that had been removed, if its directory moved and the old owner then stayed away for a write lease. Removed files are now not freed while a shard is away.
- A read or an upload could stay with a frozen gateway although another was well.
- A modified client could take a server past `--memory` with invented blocks, with removed files, or with many links and renames at once.
- A healthy mount could lose its writes and locks if a wrong hint sent its renewals to a shard that was away. The owner now tells it where they belong.
- A healthy mount could be evicted if its link from a server was so thin that the reminders came a write lease late, or if its file had moved and the old owner was away.
- `sendfile` and its like could miss the last append or truncate of a mount that had died, above all if the file then moved.
- On a slow network, renames onto one name from several mounts could all keep losing.
- Huge pages took a busy server to twenty times the memory that it used.
- Shards never forgot the sessions of clients that had gone, if one of them was taken over in every hour.
- A slow trim of the log made each replay longer than the last.
- An ordinary user paid a request for the root's ACL with every path.
