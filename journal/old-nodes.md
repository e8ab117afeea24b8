# Old nodes: an expiry without watching threads

## The problem
[The first design](expiry.md) had two weak places in the mount, and both did harm.

- Linux does not say which descriptor is behind `fchmod`, or which mapping behind a write-back. We refused both for a whole file while any descriptor from before the
  expiry was open. One idle `sqlite3` thus made the mount drop the stores of every *new* process into the index of its log, and commits that had been synced were gone.
- We dated system calls by their numbers and arguments in `/proc`. A thread that made the same `mkdir` 15 s later was taken to be still in the old one. In a pid
  namespace of its own the mount saw nothing, and calls that had waited through the expiry destroyed the successor's files. There a waiting process could not be killed either.

The losing options below fail on cases that can be stated, so none was built and there are no figures for them.

## Which descriptor is it?
| Option | Verdict |
|---|---|
| Refuse the whole file | It is what corrupted the database |
| Keep the node id and change its generation number | `fuse_iget` then marks the old inode as bad. That is less code, but old readers and running programs would all fail |
| A new node for every file that the kernel has | It would also stop calls that wait for a file's lock. But every expiry would empty the page cache and change every file handle |
| **A new node for each file that is open** | Chosen |

A node is *old* while it has descriptors from an earlier generation. Names lead to a *twin*, whose id is the inode number with seven high bits changed, so that a file
handle still says which inode it means. Writers of different generations never share a node. A write-back therefore always comes with a handle as old as its mapping, and the
client refuses it by itself. The mount's own check of write-backs is gone.

The kernel takes twins for two files, so our own writes must be shown to the old one. While a file has twins, neither is promised attributes, which costs one local
request for each `stat`, `open` and cached `read`. Each write also drops the old node's pages, if it has any. Other files pay a few lookups in the ledger, and no request.

**Telling the old process.** A mapping whose write-back is refused would fetch its page again and silently go back to older bytes. So an old node through which anything has
been written back fills no page while it can still be stored into. That holds for its read-only descriptors too, whose pages the mapping would see. An old mapping that has
stored nothing reads on, and an old SQLite process that is spared `SIGBUS` still fails on its first lock.

**Directories** cannot have twins, since working directories and mounts hang on them. We could refuse `chmod` by path while an old descriptor is open, or allow `fchmod` through it.
We allow it: `fchmodat(fd, ".")` and `unlinkat(fd, …)` always worked.

## Which call is it?
A call by path is several requests, and only the last says what it wants. We now fail any of them that waited through the expiry, and never ask about the thread. A call that has
no request with us or in the queue at that moment counts as new. **This has two prices.** Renames that waited behind a directory's lock, which `/proc` used to catch, now take
effect. And a `stat` or a read-only `open` that waited through the expiry fails. We saw that at once, in a test that opened a file just after waking its mount. We first accepted it, and had that test wait. Then a second test met it, in which an operator evicts a mount and reads a file there. So a request that is about to be failed now has its blocked caller's system call read, which dates nothing and is no guess, and is spared if that only looks.

- A lookup fails with `ENOMEM`. On any other error but `EINTR`, which programs answer by trying again, Linux drops the name, detaches what is mounted there and asks anew.
- `truncate` and `chown` ask for `security.capability`, and go on if that fails. So such a failure makes the file's node old until the kernel forgets it.
- While the lease has lapsed and no server has given a verdict, steps used to wait for it. A full store renews no lease, so they waited without limit, with a directory locked.
  Answering is safe, since the change that follows waits in our hands, unless the verdict falls between the two requests. After a freeze that is the likely case, because
  all answers come together. So steps wait up to a second when the doubt is new or when they have been slow anyway, and otherwise not at all.
- The marker that ends the old requests in a busy queue was an `open` of the root, which took privileges and would now be failed as an old step. It is a `statfs`, and counts once it is read.

## Callers that are killed
Once we have read a request, only our answer frees its thread. We used to look in `/proc` at the thread of every slow request, four times a second. But a write-back carries
the id of whichever thread started it, and was failed when that one died. Now nothing happens before `FUSE_INTERRUPT`, which only a request with a waiting thread can get.

The interrupt does not say whether the signal is fatal, and a fatal one that follows sends nothing. We looked in `fs/fuse/dev.c` for another way to know, and found none.

| Idea | Why not |
|---|---|
| Answer `EINTR` to every interrupt | Any timer would fail a `stat`, and a repeated append would land twice |
| Put the request back in the queue (`FUSE_NOTIFY_RESEND`), from which a killed thread withdraws it | It came with Linux 6.9, and a thread that is already killed does not look again |
| Answer the interrupt with `ENOSYS` or `EAGAIN` | Neither changes how the thread waits |
| Answer `ESTALE`, so that the call is made again | That works once, and only for paths |

So a thread that has had a signal is looked up in `/proc`, where a pending `SIGKILL` is a fact. One that we cannot see is let go once its call has passed the bound for one fault.
A change then gets `EIO` and not `EINTR`, so that nobody repeats it.

A dying process used to be let go from its `close` after 2 s, with its locks still held, and the independent check saw a dead process's lock refuse others. Never letting
it go would be exact, but it could not be killed in an outage. It now waits until the mount's lease has been over for as long as a takeover takes.

## Locks of read-only descriptors
We kept the watch on such descriptors in `/proc`. That a descriptor has been closed is no guess, and the alternative adds a request to every `close` of a warm file. Where the mount
cannot watch the opener, it now pays that request, so the lock ends with its process there too.

## How we know
The tests are in `testing/cluster/tests/expiry` and in `posix/locks.rs`. All that are new fail on 3dd44ad, except the one of old readers, which guards what twins could break.
The test of SQLite at first passed there too: its index had never reached the file, and SQLite rebuilds one that reads as zeros. The harm needs a valid older index to go back to.

## A new call by an old process
The independent check saw a healthy mount's SQLite commit fail just after another mount had woken from its expiry. The old process had been frozen in its last sync, and went on to remove `db-journal` by path,
which by then was its successor's. With 24 databases and one expiry, 5 lost their journal. By our reading it could as well open that journal and fill it with stale pages.

We could fail every change by a process that has lost a lock. But a worker that holds one lock file for life would then be dead after each expiry, and we promise that new calls work.
So the mount refuses such a process only the three files that SQLite keeps beside the locked one. That names one program again, as [the rule about its syncs](kept-writes.md#mending-a-loss) does.
