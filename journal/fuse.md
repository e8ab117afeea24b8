# The FUSE layer

A cached `stat` takes 0.5 µs and a FUSE round trip 3.5 to 55 µs, so the kernel has to cache. But its caches were made for
timeouts, and we promise that nobody ever sees anything old. Nearly every bug in the mount came from that gap.
[The size of a file](file-size.md) has an entry of its own. The timings of the first day were not kept; where a choice from then
has no number, that is why.

## Our own edge, on a loop device
`sync` and `syncfs` never reach a plain FUSE mount: they return success, and promise 1 is broken in silence. They do reach a
`fuseblk` mount, so we mount on a loop device over 64 KiB of memory that nobody reads. Where that is not allowed, every write goes
through, and the mount says so.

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
change took 2.98 s. That is not zero. We first widened the documented bound to cover it, which was wrong: the bound stands, and this is
[a known miss](../docs/semantics.md#how-long-a-call-can-take).

Two ways to zero were turned down on paper. Linux 6.16 can expire every name of a mount without a lock, but that also detaches
whatever is mounted below them. Never caching names would cost a round trip for each step of every path.

## A directory that another mount has moved
The kernel keeps one copy of a directory. To give it a new parent it needs a lock that every `rename` between directories holds,
its caller's own included, so such a rename failed with `ESTALE`. Random calls against a local directory found that.

Dropping the old name first (`1a6d958`) works unless somebody has the directory open. A second node id for the same directory would
always work, but then a change through one copy would have to invalidate the other, and a working directory would keep its old path.
Instead the mount holds the second try and looks the new name up itself, from a thread that holds no lock (`a13c6d2`). The kernel
allows no third try, so a directory that moves again during the call still fails.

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
