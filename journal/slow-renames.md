# Where a rename's time goes

## The problem
In the independent check a change of names through a mount took over a second with no fault, and a few passed their bound beside a takeover.
We timed every FUSE request, every request that a rename makes of a shard, and every wait of a transaction's parts, with log lines that we did not keep.

    baton-check run DIR --faults none --seconds 30 --keep

On shared cores a rename between directories took about 60 ms once it had reached the mount. But Linux makes one at a time, and the four mounts together
spent 117 s in renames in a run of 30 s. So the median is a queue for that lock, and any long wait under it is felt by every thread behind.

## The long waits
| What a rename waited for | How we knew | Now |
|---|---|---|
| Its own [loose name](late-threads.md#the-rule), for 0.9 s. Its lookup of a directory had just made the name loose, and a transaction revokes from its own client too | Renames of new directories took 0.9 to 1 s, and only on mounts with short names | Where names have lately changed, a directory's name must be asked for 3 times in half a second to be loose |
| Another mount's loose name, for what is replaced again and again | The shards' waits for a revocation ended after up to 0.9 s | For a minute, a name that has changed must be asked for 16 times, and so must the files beside it |
| A loose name that it had nothing to do with. A client sometimes drops a whole subtree that moves, and acknowledged no revocation there before its kernel had forgotten all of it | Recalls of up to 118 inodes lasted exactly as long as one name | Loose names are forgotten apart from the rest |
| Its client's writes elsewhere, for 0.5 s in every attempt, which was time enough to lose the next race too | One directory's rename took 5 s, and others of that client about 0.5 or 1 s | It waits once, and starts to look for the files below it after 0.125 s |
| A turn that it never awaited. An exchange waits only for its second name, so if the first is contested it comes back with a stale view | One lost five races in a row, in 4 s | It now awaits both names |

We weighed two other cures for the first row, and built neither. A transaction could spare its own client, as a change on one shard does. That would also save
round trips, but the logged transaction would have to say what the client has given up, and it outlives the request. Or the mount could acknowledge at once, behind its shut gate.
But if the rename then fails, the gate opens on a name that has no lease. The rules that we chose decide only what is cached, so they cannot make an answer wrong.

## What it came to
Before (e9759d2) and after (8d795c5, which has a few unrelated changes too), side by side for 90 s without faults, on five cores each that builds were using too. It is one run, so trust the first row most.

| | Before | After |
|---|---:|---:|
| Renames and parts of transactions that waited over 0.4 s for revocations | 47 of 8,257 | 1 of 10,333 |
| Renames between directories that the mounts made | 921 | 1,285 |
| Their time in the mount, p50 and p99, ms | 261, 1,275 | 203, 1,315 |
| Publishing a draft through a mount, p50 and p90, ms | 2,442, 3,910 | 1,811, 4,044 |

The long waits for revocations are gone, and the queue is not: on cores so crowded, lost races and round trips make the tail. A transaction prepares its parts
one after another, and each waits for its own revocations, which is two fifths of its time. Starting them all at once is the next thing to try.

**Short names pay for it.** A task of the night made 816 and 709 requests of its mount, against 722 and 629 before, and its p99 was 150 and 93 ms against 118 and 65.
Those are two pairs of runs, side by side on shared cores. Long names are never loose, so these rules do not touch them.

    scripts/bench night --tasks-per-second 3 --seconds 30

## Wrong guesses
- **"The late renames are slow renames."** Both that the check condemned in one run had waited behind another rename, as the bound allows. The judge missed that, because it
  took a rename and the unlink after it for one call, which ended after the waiter. It now compares steps with steps (0d36ac0).
- **"Three seconds of calm show that a directory has settled."** A call can queue for longer than that during a takeover, and then met its own loose name just when it had no time to spare.
