# The FUSE layer

A cached `stat` takes 0.5 µs and a FUSE round trip 3.5 to 55 µs, so the kernel has to cache. But its caches were made for
timeouts, and we promise that nobody ever sees anything old. Nearly every bug in the mount came from that gap.
[The size of a file](file-size.md) has an entry of its own. The timings of the first day were not kept; where a choice from then
has no number, that is why.

## Our own edge, on a loop device
`sync` and `syncfs` never reach a plain FUSE mount: they return success, and promise 1 is broken in silence. They do reach a
`fuseblk` mount, so we mount on a loop device over 64 KiB of memory that nobody reads. Where that is not allowed, every write goes
through, and the mount says so. (That is true only of new kernels, as we [found later](sync-on-old-kernels.md).)

We speak the protocol ourselves (`io/fuse`) because we need its corners: that mount, `SYNCFS`, expiring a name without dropping it,
interrupts for lock waits, and replies from any thread. We did not time a library against it.

## The kernel is one more cache under the lease
Each timeout that we give out is a *promise*, written in a ledger and ending 150 ms before the lease. A revocation takes back
exactly what was promised, and is acknowledged only then. Three things were not as we assumed:

- **A reply is not in the cache when our `write` returns.** The waiting thread puts it there when it next runs. A notice that
  overtakes it finds nothing, and the old answer then stays for its whole timeout. So a recall first watches those threads in `/proc`.
- **Size and mtime do not say whether the bytes changed**, and that is all the kernel compares. We go by the data version.
- **Nobody revokes our own change from us.** Another mount saw a new size while `stat` on the writer's own gave the old one: once in
  3.4 million calls of the independent check, and within 14 writes of a test aimed at it. The kernel now forgets first (`90e238f`).

Writers bypass the page cache (`1a555db`). It showed their bytes to local readers before the write was ordered against another
mount's truncate, and it cuts an append in two at a page boundary.

## Names, and the directory's lock
To drop a name the kernel must lock its directory. It holds that same lock for the whole of a `create` or `rename` there. Two mounts
that change one directory therefore each hold what the other's revocation needs, and both sit out a read lease. Nothing is wrong
afterwards, but a call takes two seconds, and renames queue behind it.

| Step | What it closed |
|---|---|
| Promise no files' names in a directory that has just changed (`d7d9bc4`) | All but the first collision |
| Answer a change with `ESTALE` if names are promised there. The kernel unlocks and silently makes the call again, and we hold that second try until the names are gone (`1a555db`) | The first collision |
| Clear subdirectories' names too (`e592372`) | We had thought them safe, but the recall of a listing takes them all |
| Clear the directory that is being moved, which is locked too; keep all of them clear until the second try arrives (`a13c6d2`) | A mount even waited for itself: 1.96 s for every rename of a directory that another mount had moved across shards |
| Let a lookup do without attributes that a transaction hides; promise nothing around a directory that has just changed parents (`b1f2ad0`) | A rename's own lookups, which hold the lock before we know that it is a rename |

Before the last two steps the independent check found 25 to 344 calls a run beyond the documented bound. After them,
`baton-check run DIR --faults none --seconds 90`, on a machine at a load of 120, had one wait of a whole lease, and its longest
change took 2.98 s. That is not zero.

### The bound was widened, and put back
We then added a read lease to the documented bound (`90e238f`), and the judge followed (`35dc979`). That fitted a limit to the
system, which is wrong. Both were put back (`dc04c5d`, `193d58d`), and we went on with the system.

**Make the wait cheap** (`27e6daa`). Five steps had each closed one way into the deadlock, and there was always another. But it lasts
only as long as the name's timeout. So a mount that has seen a directory change parents, or a notice stuck for 150 ms, is *wary* for
a minute, and gives names 100 ms. The acknowledgement goes out 150 ms after the threads that were told have been seen to run, not
after the reply, since a late thread starts its timeout late. At first we only shortened new promises, and three runs of four still
waited over a second, just after mounting; so a mount that grows wary also takes back the long ones.

**It was not only the kernel** (`c83dcb7`). With no slow notice left in the logs, a run still had renames of 5.3 s, one of them through
the library. Several were replacing one name, which stayed hidden for over a second at a time. A rename across shards had prepared
the file that it replaces, and waited for its turn at the name; the rename whose turn it was needed that file. Only the half second
after which an absent loser is passed over broke the tie. Now a rename that holds intents never waits for a turn: it lets go and
queues. We read this from the history and the code, and a story test confirms that the turn was lost.

**A new mount begins wary**, for 2 s (`b72fd21`). In a run with every fault, a mount that had just started held a change up for most
of a lease, a server was then cut off, and the call took 4.39 s.

Runs of `baton-check run DIR`, on 32 busy cores at loads of 25 to 170. "Short" has the flags of `testing/check/tests/short_run.rs`.

| Build | Runs | Failed | Runs with a notice stuck for over 1 s | Longest change with no fault |
|---|---|---:|---:|---:|
| Before (`193d58d`) | 4 of `--faults none --seconds 90`, 2 short | 1 | 4 | 4.62 s |
| Brief timeouts alone | 4 with no faults | 0 | 3 | 4.82 s, behind others |
| `27e6daa` | 4 with no faults, 5 short, 1 of `--each-once` | 2 | 1 | 5.35 s |
| `c83dcb7` | 5 with no faults, 2 short | 0 | 0 | 2.97 s |
| `b72fd21` | 1 with no faults, 1 short, 1 of `--faults unmount,kill-mount,isolate-server --seconds 90` | 0 | 0 | 1.81 s |

One run each of `27e6daa` and `c83dcb7` was held to two cores. These are too few runs to give a rate, and `--each-once` was not
repeated on the last two builds.

The night renames no directories, and in five runs no mount logged a stuck notice. Its median wait was 77 to 99 ms, against 68 to
95 ms before. Its p99 was 133 to 348 ms against 106 to 705 ms, and the worse in three pairs of five. At a load of 110 that shows no
more than that the median hardly moved. The night was not run again after `b72fd21`.

That left a mount that had been at ease for a minute paying up to a lease for its first collision.
[Short timeouts at all times](name-timeouts.md) closed that, and wariness is gone.

## A directory that another mount has moved
The kernel keeps one copy of a directory. To give it a new parent it needs a lock that every `rename` between directories holds,
its caller's own included, so such a rename failed with `ESTALE`. Random calls against a local directory found that.

Dropping the old name first (`1a6d958`) works unless somebody has the directory open. So the mount also held the second try and looked
the new name up itself, from a thread that holds no lock (`a13c6d2`). But there is no third try, and `mkdir` has no second, so four
cases still failed. We had turned down a second node id for the same directory: a change through one copy must invalidate the other,
and a working directory would keep its old path.

Both objections are to a copy that lasts. A **stand-in** (`a62a4dc`) serves one call: nothing is promised of it, so the next lookup
replaces it, and a change in it first clears the real directory's names. A call that changes names gets one at once, and no longer
waits 50 ms for the old name with Linux's rename lock held. A call that only looks gets the real node, and a stand-in on its second try.
Three new tests in `posix/names.rs` fail without it. One found a case that we had not listed: after two directories had changed places,
the kernel refused to make one its own ancestor. What is left is in [semantics.md](../docs/semantics.md#directories).

## Threads
A request is polled once on the thread that read it, so a cached answer crosses no thread. The kernel wakes waiting readers in turn,
each on a core that has gone cold; so one thread keeps watch, and hands over only when there is work for two (`84ea347`).

That commit also spun for 100 µs after each request. On a busy machine this cost a sixth more CPU and saved no time, and it was
removed (`a4acfc5`). A second trial, on an untar at a load of 45, agreed: 2.2 to 2.5 s without the spin and 2.5 to 3.1 s with it.
It has not been timed on an idle machine, where it has the best chance.

## Dying
- A thread that waits for us cannot be killed once we have read its request. Answering `EINTR` to every signal would break programs
  that expect none from `stat`, so we look in `/proc` for a fatal one.
- If the mount is killed while a notice waits for a locked page, that thread never ends, the device stays open, and every `sync` on
  the machine hangs. A tiny watchdog process aborts the connection. The first test of this waited for a directory's lock instead,
  which `SIGKILL` does interrupt, so it could not fail (`2b21d59`).
