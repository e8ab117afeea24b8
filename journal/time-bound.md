# Keeping the time bound

## The problem
One fault may cost a call the read lease and 2 s. A takeover needs the read lease, so everything else has to fit in the 2 s. The independent
check failed twice on that: 10 of 14.7 million calls were late on 7caf007, with no wrong answer. Our first explanation was the overloaded
machine. That was wrong, or at least lazy: in the same histories a sync with no fault took 0.1 s at p99, and a rename up to 3.5 s. Each slow
call turned out to be waiting for a timer.

| What the call waited for | How we knew | Now |
|---|---|---|
| A writer that could not reach the store | Readers of two files woke together, 3.7 s after its cut was mended | Its blocks go by way of a server |
| The lease of a reader whose link was reset | Every write stood still from the first reset until 2 s after the second | It is asked again on its next link |
| The turn of a rename that had given up | From the code: most losers look again, find their source gone, and never return. Each kept the name for 0.5 s | It says so |
| The lease of `baton warm`, `gc` or `fsck` | "A writer waited out a reader's lease", for a session that was no mount's, 2.0 s after a move | They get no lease |
| An append for every part of a transaction | From the code: eight in a row for a rename over a file | Five, between two shards |
| A writer that had died long before | A `stat` ended 2.0 s after a move that a takeover had interrupted: the importer began the wait afresh | The successor's wait counts |
| A mapped file that a directory's rename did not publish | Renames on a restarted mount ended with the write-backs that waited for its dead predecessor's holds, after 4 to 5 s | It waits 0.25 s, and then only for the files below it |
| A frozen reader's lease, twice | The servers waited out one session 2 s after it froze, and again 2 s later. A reply renewed the lease as of when it left, however long its request had waited | A lease ends at most one read lease after the client's last message |
| Another mount's kernel | See [FUSE](fuse.md) | Names last 0.25 s there |
| The time that it takes to notice a silent server | See [Takeover](takeover.md) | It passes within the read lease |

## A client without a store
A reader waits for a buffering writer's flush for as long as that writer answers. We weighed three ways out on paper, and built the last.

| Option | Why not, or why |
|---|---|
| Stop waiting after a read lease | The reader would miss writes that had returned on a client that still answers. A rival writer would still wait |
| Put the data in the flush | Megabytes through the shard's one thread and its log, where every other client would feel them. And the client still could not read |
| *Chosen:* any server stores or fetches the block | Blocks are immutable, so both ways may race. No core changes |

The danger is a store that is slow for everybody, when 4,300 clients would all ask twice. So a block takes the detour only if the store has
said nothing for a quarter of a read lease, or has answered an operation that began that much later; a queue that moves does neither. A server
carries 16 at most, and none while its own log is stalled. With a mount cut from RADOS, the longest read elsewhere fell from 11.7 s to 1.2 s.

## A reader on a new link
We had kept one reader for each link, and only time could end the wait for a broken one. [The model](model.md) had shown why: the link may have
lost an `Adopted`, and then the client would answer a revocation while the old owner's grant was still on its way. That needs only the barrier
that `Adopted` would have raised. So a new link begins with `Resumed`, which raises it, and then with the unanswered revocations. We changed the
model first. It finds a stale read without the barrier and none with it. The shard lost code by this, since a session now has one reader.
With every connection reset three times, the longest `fsync` fell from 3.7 s to between 0.1 and 1.5 s in three runs.

## Transactions
Every letter waited for the whole log, even one that a shard wrote to itself. But a log loses only its end, so steps on one shard are durable in
order anyway. Now a shard prepares all its consecutive parts at once, and only what leaves it waits.

We got that wrong twice, and the simulator's 800 seeds noticed neither; a review did (4ca121f). An order that was waiting on its own shard could
follow a move ahead of its verdict. And an abort uncovered names, which a reader could cache, while a successor might still have committed.

We did not let the next shard prepare before the last one's intent is durable. After a crash the transaction would hold a later intent and want
an earlier one, and the order of ids is all that prevents deadlock.

## Turns on a slow store
One seed in 20,000 had a rename take 18 s with no fault at all. Rivals for one name took turns, but a client looked at the names first and waited
for its turn afterwards, so it came with a view that the turn before it had spoilt. Now it waits (`AwaitTurn`), and then looks. In the simulator, with
12 clients and a store that takes 6 ms, the longest rename fell from 4.2 s to 1.2 s. A slower store still starved somebody, because a turn ran out
before its owner could use it. With 5 clients, the longest rename took:

| | A store of 40 ms | Of 80 ms |
|---|---|---|
| A turn lasts a quarter of a read lease | 5.3 s | 46 s |
| After a missed turn, the name is open to anybody (not committed) | 9.8 s | 29 s |
| *Chosen:* a turn also lasts for eight appends, as the log has lately timed them | 4.0 s | 10.2 s |

## What it came to
`baton-check run DIR --store rados --faults none --keep`, one minute, at a load above 100 on 32 cores. The first two ran side by side. The last is the
quiet part of a later run with faults, so it is a hint and no comparison. Times are p50, p99 and the longest, in ms.

| | 7caf007 | With the turns and the transactions (86beb1a) | With all of the above (93ff35d) |
|---|---|---|---|
| Two directories renamed into each other, through the library | 31, 582, 936 | 14, 386, 685 | 3, 156, 238 |
| The same through a mount | 68, 1,015, 2,267 | 36, 638, 1,827 | 10, 242, 329 |
| A file renamed or linked across shards, through a mount | 109, 832, 2,180 | 80, 544, 1,330 | 49, 209, 407 |
| `fsync` through a mount, for scale | 14, 75, 283 | 14, 74, 222 | 10, 45, 242 |

The closest case left is a server that is cut off from its peers and not from the store. It goes on appending, so its leases are real until the
fence, and a change of names took 3.3 s of the 4. Such a server now [gives shorter leases](takeover.md#where-the-time-beyond-the-read-lease-went), and it took 3.0.

## One that we could not fix
In 18 million calls, one read took 20 s. An append on the same mount was rightly waiting out a dead writer, with the inode locked by the kernel. A direct read
takes that lock if a page in its range is dirty *or merely locked*, and another thread's cached read had locked one. We reproduced it in seconds with a frozen writer,
one append, and two readers, one of each kind; the stuck one's stack ends in `fuse_direct_io`. It happens before the kernel tells us of the read.

Opening every reader one way would make it rarer, but `O_DIRECT` is the program's choice, and every race in [a file's size](file-size.md) lies on the cached side. The cure is a
write that never waits under that lock, and we know of none that keeps appends atomic. So it stays a stated limit. We [looked again](old-sizes.md#what-cannot-be-done) later, and found more calls that wait there.

A third look found nothing either. The direct reader tests the page and takes the lock before it sends anything, and the cached reader locks the page before it sends anything. We
can shorten the time for which the page is locked, but a reader that has once seen it locked is already queued on the inode. Filling the page by a notice locks it too.

The fourth look asked why a page was being fetched at all, since nobody can change the file during such a wait. The reason was ours. A silent writer's file gives no lease, and we dropped
pages without a lease every 50 ms, so one stall had 400 fetches. Now they stay for as long as each sweep hears the same data version. With 24 files, each with a stalled append and a reader of each kind,
all 24 direct readers were held up before, and one after, in one run each. We also weighed giving all readers of a file the same mode. That would have put readers of busy files on the cached side, and so traded time for the risk of a wrong answer.
