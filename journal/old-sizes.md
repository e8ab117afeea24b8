# The calls that Linux answers without asking us

## The problem
[We had made `read` exact](file-size.md), and took that for reading. But a review with io_uring, `copy_file_range`, `tar -S` and xfstests
found a false end of file, a lost `pwrite`, a shuffled append, and a failed write that emptied another mount's synced file. Reading
`fs/fuse/file.c` (6.12, and excerpts of later versions) showed two kinds of cause:

- The kernel uses the size or the pages that it remembers, and sends no request at all.
- It sends a request that looks like another, and means something else.

All times below are from a debug build on Linux 7.3, on 32 cores at a load of about 80, so they are rough.

## No request at all
| Call | What the kernel does first |
|---|---|
| An io_uring or libaio read that bypasses the page cache | `fuse_direct_IO` returns 0 if `offset >= i_size` |
| `copy_file_range` | `generic_copy_file_checks` cuts the length to `i_size`, and a length of 0 returns at once |
| `splice`, `sendfile` | `filemap_splice_read` stops at `i_size`, and uses whatever pages there are |

No timeout guards these. So the kernel's size must be right *before* the writer's call returns. A revocation cannot do that: it comes
before the write, when nobody knows the size, and a file that is being written has no capability left to revoke.

| Option | Verdict |
|---|---|
| Poll the size of open files | It only shortens the lag. Promise 2 allows none |
| At a revocation, tell the kernel that the file is huge, so that it always asks | Needs no change of protocol, and we nearly built it. But the kernel pads a short page with zeros, and ignores the short read if anything has touched the inode. A false end of file would become false zeros. And every `stat` puts the true size back |
| Answer `FUSE_POLL`, which io_uring sends before a read | From our memory of its code, and not tried: libaio and `copy_file_range` send none |
| Every write waits for the mounts that have the file open | Exact. But one `tail -f` would cost the writer a commit and two round trips for each line |
| *Chosen:* every sync waits for them | Exact for promise 2. An unsynced write follows within about two seconds |

The shard must know who has the file open, through moves and takeovers. Holds already do that, so a mount now asks for one when an open
file's capability is revoked, and when it opens a file that has none. The request goes *ahead* of the acknowledgement and is not waited
for. Waiting would deadlock with a rename across shards, which hides the inode until that acknowledgement comes.

The answer to a flush says whether anybody else holds the file. If so the writer sends `CatchUp`, the shard asks each holder, and each
holder fetches the attributes, drops old pages and raises the size. This is a second request and not a delay in the flush's reply,
because the shard never does half of a piece of work, and because a holder's fetch may need another flush from the same writer.

The first version took an idle holder for a silent one, since a client with nothing cached stops renewing its lease. We found that by
reading. Now a mount that holds an open file stays in touch. The independent check then found two more gaps. A mount without a loop device
makes each write durable and is never asked to sync, so each of its writes must send `CatchUp`. And a mount's own append can land further on
than its kernel thinks, so it catches up with that too.

That was still not all, because "an open file has a hold" was only true most of the time. The check kept finding a stale end about once in
half a million calls. Our first guess was the kernel's rollback of a failed write, which was near most witnesses. It was innocent: that call
merely opened and closed the file. These were the causes:

| Gap | Now |
|---|---|
| A file was opened again while the release of its hold was on its way. The open saw a hold and asked for none, so for a second no writer knew of it | A hold that is being released does not count. The wish for one stays on record until it is met |
| A revocation could not send its request for a hold, since a file has one change in flight at a time | A `Watching` message goes ahead of the acknowledgement, and the shard counts its sender as a holder for a read lease |
| A mount that had been cut off was skipped by the syncs of that time, and nothing made up for them afterwards | The client notes until when each open file is covered, and catches up after any gap |
| An eviction ended the hold, and the mount believed in it until its next renewal, up to 5 s later | A broken link makes it renew at once. The shard counts an evicted holder for one more read lease |
| A mount's own `link` or `chmod` ended its capability without a revocation | It takes a hold if the answer brings no new capability |

We found the second and the last by reading. The rule now lives in one place, `cores/client/src/files/watch.rs`.

| Median of 500, in µs, in two rounds | Before | After |
|---|---:|---:|
| `write` and `fsync`, with the file open nowhere else | 1,893; 6,134 | 1,875; 4,098 |
| The same, with it open on another mount | 1,856; 7,145 | 2,630; 4,841 |
| `ftruncate`, which always sends `CatchUp` | 1,958; 4,825 | 1,910; 3,614 |

So a watcher costs a sync about 0.75 ms there, and the rest is lost in the noise. Opening, reading and closing a quiet file 200 times
sends 200 `OPEN` and 200 `RELEASE`, before and after.

### What it would cost to be exact about unsynced writes
Every write to a file that is open elsewhere would have to be committed and then wait for `CatchUp`, which is just what `write` and `fsync` do now.
So we measured that. One mount appends 500 lines of 80 bytes, 5 ms apart, while another has the file open. The counts are from `baton status --json`,
and the times are from a debug build with its store in memory, at a load of 180.

| | Requests to shards | Changes logged | Median time of a line |
|---|---:|---:|---:|
| As it is | 20 | 7 | 76 µs |
| Exact | 1,510 | 505 | 992 µs |

That is three requests and a commit for every line of every log that somebody tails, and a viewer that freezes would stop the render for a read lease.
It would buy nothing for `tail`, which uses `read`. So the lag stays.

The holds cost less than we feared, because a hold lasts until the file is closed. With three mounts that keep a file open, the first overwrite logged 6 changes
and each later one 3. So each reader costs one change at the first revocation and one when it closes, and a renewal every quarter of a write lease.
Each sync also asks each reader to catch up. `baton bench fanout` shows none of this with library clients, which have no kernel and take no such hold.

### An outage
The check saw `sendfile` and `copy_file_range` miss appends that had been buffered at the start of a 75 s stall of the store, and in the next run at the death of four servers of five. We had promised such readers
two seconds, with no word of outages. We narrowed the promise and made the judge agree, and took the latter back: a narrower promise is not a mended test. None of these remedies is built yet.

| Remedy | What it would leave |
|---|---|
| Raise the size before we answer a fetch or a copy, as a fetch for a mapping does already | It covers all three reads that were seen, since each waited for us. The old last page must go first, and another fetch may have it locked. A read at the very end sends no request, and stays short |
| Also invent one more byte when the lease lapses, so that such a read asks and waits | The kernel may ignore the short read that takes the byte back, and would then show a zero, so we would have to see it shrink or fail the read. It is needed only for files that another mount is writing |
| Only state the limit | It is that of a mount which is cut off, which the judge concedes |

We first took all of it for forced by Linux. That is true at most of the read at the very end.

## Requests that hide what they mean
**The rollback.** When an asynchronous write beyond `i_size` fails, `fuse_do_truncate` sets the size to `i_size`. Our first idea was to
know it by its missing mtime, but `ftruncate` sends none either. The second was to ignore a truncate that follows a failed write. But
programs do cut a file back after `ENOSPC`, and a write from a bad address fails before we hear of it. So we read the caller's system
call in `/proc`, and for a worker of io_uring its stack. If we may not, a truncate after a failed write is refused. [We have since replaced that](late-sizes.md#the-rollback).

**`RWF_APPEND`** is not among the flags in a request, and the write lands at `i_size`, on top of other mounts' data. We look in `/proc`
only if the offset is a size that the kernel may believe, and we are not the file's only writer with that very size.

**Setgid.** The kernel leaves the clearing to us, and tells us nothing of the caller's other groups. We read them only for a file that has such a bit.

## The pieces of an asynchronous write
With `FUSE_ASYNC_DIO` the kernel sends all pieces of a write at once, four threads read them, and an append takes them in any order. Nothing
marks the first piece, and if a middle one failed the later ones would still land. We turned the feature off, and that has a price:

| `fio`, random reads of 64 KiB from the mount's memory, depth 16, thousands a second | With | Without |
|---|---:|---:|
| libaio | 139; 34 | 26; 33 |
| io_uring | 156; 67 | 32; 35 |

A thread now has one such call under way at a time, which will cost more when the reads go to the store. We did not build the alternative, which is to number
the requests as they are read and to apply each file's appends in that order. It is the way back if a renderer turns out to need deep queues.

## A write under a mapping
The kernel drops the pages before a write that bypasses them, but nothing stops a mapping from fetching one again before we have applied
the write. That page is dirtied, and when we drop it, it is written back with the old bytes. Holding back the fetch would deadlock, since
dropping a page waits for its fetch. So a change stays on record until its pages are gone, and is laid over any write-back in between.
Punching a hole and `copy_file_range` had the same race, and take the same path. [The copies of pages now do this work too](mapped-pages.md).

## Locks of the dead
`FOPEN_NOFLUSH` spares a read-only `close` its request, and that request is the only word of a process's `fcntl` locks ending. Asking for it
always would be exact and simple. But it makes three requests of two for each file read, and `fuse_flush` takes the inode's lock, so every
reader's `close` would join the calls that wait behind a write (below). So we ask for it once a file has been locked on this mount. A lock
through an earlier descriptor is watched in `/proc`, and a client that is refused a lock sends `CatchUp`, which makes the holder look at once.

## File handles
The kernel opens a handle by its node id alone, which is 64 bits, and an [id](identity.md) is up to 31 bytes. An index in the store would cost
every create a second write, for a feature that only a gateway uses. So the mount keeps a sparse table from inode number to id: in memory by default, and
in a local file with `--file-handles`. Inode numbers are never used twice, so the generation stays zero. Two gateways do not share handles.

## A smaller size in a user namespace
Only attributes lower the kernel's size, and it ignores them if a write comes in between. So the mount calls `statx` on its own file until it sees that the kernel has listened. It reached the file by its handle, which takes
a privilege that no user namespace has. There, `sendfile` gave zeros beyond another mount's truncate, and we had listed that as a limit of Linux. It was ours.

| Way to the file | Verdict |
|---|---|
| None, but fail the read that falls short | Every read of the last page would fail after any truncate, since nothing shows whether the kernel has taken the size in |
| Its path, or a made-up name in the root | It may have no path. And a lookup takes its directory's lock, whose holder may be waiting for us |
| A descriptor of the [hidden directory](ordinary-user.md), kept open | It would keep the file system alive after an unmount |
| *Chosen:* mount the hidden directory again for each visit, and look the node id up there | Nobody else locks that directory, and `fuse_get_tree` needs only our device. The code is `SideDoor` in `io/fuse/src/hidden_root.rs` |

Each visit gives the kernel attributes, which would wipe out [the mark of a late answer](late-sizes.md). So it serves only to shorten, and the other limits of such a mount stay.

## What cannot be done
**Waiting behind a write.** `fuse_direct_write_iter` holds the inode's lock from before the request until after our answer. These take the same lock:
`fuse_file_llseek` for the end, data or a hole, `fuse_fsync`, `fuse_flush`, `__fuse_copy_file_range`, and a read in `fuse_direct_io` if
`filemap_range_has_writeback`, which is true of a page that is merely locked. With the other writer frozen, a direct read and a `SEEK_END` each took 17 s on
Linux 7.3, and a cached read 10 ms. To let go of the lock we must answer, and every answer is wrong:

- Success would promise bytes that no other mount can see, and that the silent writer may yet overwrite.
- A count of zero or `EINTR` reaches the program. The kernel retries a write for no error, and `fuse_dev_do_write` refuses `ERESTARTSYS`.
- `FOPEN_PARALLEL_DIRECT_WRITES` only makes the lock shared, which still excludes those calls, and it does not apply to an append.

**A frozen mount.** The three checks in the first table consult no timeout, and only the mount can change `i_size`.

**A store beside another mount's write.** A write-back carries whole pages, and the kernel does not record which bytes were stored. Only a copy of every page that
we ever gave it could tell, and we first kept none. An attack showed what that costs: one byte stored a second earlier undid 4,000 that another mount
then wrote and synced, with no fault at all, because the dirty page is written back only when it is recalled, and so queues behind the write that recalls it. A frozen mount did the same
after any length of time. Only files that are open for reading and writing need copies, and such descriptors use pages only when they are mapped. So `originals.rs` keeps
the last 256 MiB of those, and a write-back lays just the changed bytes over what the file has now. A hash of each page would need less memory, but could only fail the write-back.

**Flags through io_uring and libaio.** `fuse_write_flags` passes on the descriptor's flags and those for syncing. The call's own are in memory that the kernel has already consumed.

### An append by a caller that we cannot see
In a pid namespace of its own, a mount cannot tell `RWF_APPEND` from a `pwrite` at the size that its kernel believes. We read 6.1 and 6.12 again for a way out. `generic_write_checks` replaces the offset with `i_size`
under the inode's lock, and before any request. From there on the two calls run the same code.

| Option | Why not |
|---|---|
| Have the kernel refresh the size first | `fuse_cache_write_iter` does so only with the write-back cache, under which the kernel ignores the sizes that we tell it |
| Tell them apart by the lock, with `FOPEN_PARALLEL_DIRECT_WRITES` | `fuse_dio_wr_exclusive_lock` takes it exclusively for an append, and for any write past the end too |
| Keep `i_size` exact while a descriptor can write | That is [a commit for every line](#what-it-would-cost-to-be-exact-about-unsynced-writes), and it still loses a race: another mount can append after the kernel has read the size. We would have to hold this kernel's lock throughout every other mount's append |
| Raise the size and fail with `EINTR`, as for `ftruncate` | The error would mostly hit plain writes, as when two mounts fill one file, and `stdio` does not try again. It would trade a wrong answer to a rare flag for lost output of common programs |

So it stays a limit, which the mount names in its warning at the start. `O_APPEND` is in every request, and is exact.
