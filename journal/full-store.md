# A store that says no

## The problem
A full directory store gave `ENOSPC` and could be emptied. On Ceph it was different. When RADOS filled, or a bucket reached its quota, reads and `rm`
hung, and `status` said "up". A 403 for a block made a read hang with nothing in any log. A server that started before its store exited after 10 s.

There were three causes. The contract with the store had no word for a refusal, so every error but "full" looked like silence and was retried. Only the
directory store kept room for deletions. And a server had nowhere to say what was wrong, except in its log.

## RADOS: our first guess was wrong
Ceph's source shows that a daemon past its fail-safe ratio drops a write without an answer, unless the write has `FULL_TRY`. Our metadata had only
`FULL_FORCE`. That looked like the whole story, so we set both flags, and a test that lowers both ratios passed.

Then we filled a real cluster (three daemons of 2.9 GB, `CEPH_OSD_BYTES=2900000000 scripts/ceph-local up`, and `dd` of 64 MiB files with `conv=fsync`).
It hung as before, at the 39th file. **All three daemons had aborted** with "No space left on device", 0.5 s after the monitors had first noticed
that the pool was nearly full. They never marked it full: one `dd` outran them. No flag helps with that, and the last figure that we had from `ceph df` showed 134 MiB free.

| Option | Result |
|---|---|
| Both flags alone | The daemons abort |
| Blocks without `FULL_TRY`, so that the fail-safe drops them | Not built. A daemon updates its fail-safe on the same slow timer, and a writer would wait instead of getting an error |
| Stop at a reserve, by `ceph df` | Not enough alone: a writer at 300 MB/s passes a reserve of 290 MiB in a second, and the figures are several seconds old |
| **A reserve, and uploads no faster than would fill the rest in 20 s** | `ENOSPC` at the 34th file, all daemons up, a cold read of 64 MiB in 0.3 s, and `rm` works |

The pace costs nothing on a pool of real size, since a terabyte free allows each client 50 GB/s. On a toy pool it is felt: 2 GiB free allows 100 MiB/s.
Each client paces only itself, so many fast clients can still outrun a very small pool.

## S3: a reserve and ballast
A bucket at its quota refuses the log as it refuses blocks. radosgw tells a bucket's quota and use in the answer to a `HEAD`, so blocks stop at a
reserve there too, and `df` is true. That does not cover a user's quota, another server's limits, or another program that writes to the bucket. For those,
servers keep 8 MiB of ballast and delete a piece when metadata is refused. Ballast alone would not do either: in a bucket shared with blocks, uploads would take
each piece as it was freed.

## What a shard can do without its log
Reading its claim already gave a shard short leases to hand out while appends stall, but it answered no request. The successor waits those leases
out, so it is as safe to answer a lookup as to let a client use a cached one. Shards now do, and a read-only store can be read.

## Failing a change without a log
At first changes waited. A refusal has to be logged like any other outcome, or a stray copy of the request could succeed after its caller had been told
`ENOSPC` and had deleted the blocks that it names. But the independent check filled a disk to its last byte, and renames then waited 69 s, until it made room.
We considered four ways to make a refusal final, and built only the last.

| Option | Why not |
|---|---|
| Wait until the change's deadline has passed | A deadline is up to 10 s away, and the bound on a call is 4 s |
| Queue the refusal in the log, and answer before it is stored | The queue grows with every call for as long as the store refuses |
| Fail the caller, and go on sending the change | A `rename` that had failed would be made hours later, when the keys came back |
| **The client withdraws the change** | It costs one more round trip, and only in this case |

The shard keeps nothing. It drops the request, and says whether the change is unmade so far. The client sends it again marked as withdrawn. A link delivers in order, so once the shard
has dropped that copy too, no other is left, provided that the change went by one link only. Otherwise, or if the change is in a record that the store has yet to take, the caller
is told that the outcome is unknown. The client then goes on sending the withdrawn copy until the answer is logged, because its caches depend on it.

Our first version trusted the link's order alone. The independent check has a client that repeats its old requests, and a `chown` that had failed was made after all. So the shard also queues the refusal for its log
while that has room, and the client follows up with its watermark, also on every later link.

A flush of writes that have returned is never withdrawn. Only the syncs that wait for it fail, so the data survives the refusal.

The same run showed a second fault. A mount answers a change with `ESTALE` to make the kernel try again, and forgot after 60 s that it had done so. A second try that had
waited longer than that behind another call's lock was taken for a first, and the second `ESTALE` reached the program. Such threads are now remembered for as long as they live.

## A refusal is an unknown outcome
It is tempting to say that a refused write did not happen. But librados and our S3 backend both resend, and the first copy may have landed before the keys
were withdrawn. So `Refused` promises nothing, the shard retries it as it does silence, and the simulator lets some refused writes land.

Looking for other errors in disguise found two. librados reports a deleted pool as `ENOENT`, which we took for a missing object or a lost swap. And
`object_store` reports a swap in a deleted bucket as a failed condition.

## A test that mistook a client's report for a refusal
The test in which twelve shards fill a disk looks for "the store is full" in the servers' logs, and it began to fail in eight runs of eight. We suspected
checkpoints, which no longer wait for trimming. But the only line with those words was a server passing on a client's report that a buffered write had been
refused, which is how shards keep the reserve. The test now leaves out that one report, and prints any other line that it finds.

The same logs showed `store_full` and `store_nearly_full` taking turns up to ten times a second, as logs grew and were trimmed. The metadata store is now reported as full
until it has had room for 5 s. What the shards are told is not delayed.

## What used up the reserve
That test reads the logs before it removes the files. In two of twelve runs on a heavily loaded machine, the removals themselves, on twelve shards at once, used up the
reserve of 11 MiB for a few seconds, and the store refused the shards' writes. The removals waited and then succeeded.

Watching the store's folders showed that it was the leaves, which grew by 3 to 11 MiB. A write-back stores new leaves before it deletes the old ones, and a shard could be copying 16 leaves of each of 16 directories, however little room there was.
Shards that had each stored half of their copies could have waited for each other for ever. A shard now copies no more pages at once than its share of the room holds, and at least one.

| | The least that was free during the removals, in KiB | They took |
|---|---|---|
| Before | 8,124, 20 and 0 | 4 to 5 s |
| After | 10,248 to 12,916, in six runs | 3 to 7 s, and 18 s in the two runs during which the machine's load rose to 140 |

## A limit that fell at once
The independent check filled a store in one moment, and five `syncfs` calls took 4.5 s although no append was refused. Every change waited on whichever shard owned one busy directory of databases.
A shard's limit on dirty keys had fallen from 48 MiB to 128 KiB, and it could copy only a page at a time, so changes waited until nearly all that it had was written back.
That is our reading of the code; the run recorded no dirty bytes. A story with 1.5 MB dirty shows the same wait.

Those keys need their room whether or not anybody waits. So the level at which changes wait now stays 128 KiB above them, and falls only as they do.

## A write that fits and leaves no room

A script filled the store, removed its files, and rewrote one file of 5 MB until that succeeded, as its sign that there was room again. But removed files are freed only after both leases, and a truncated one at once.
So from the second round the rewrite fitted exactly into its own old blocks, succeeded, and left the store full. The small database that came next got `ENOSPC`, in six runs of six. No byte was lost.

To free removed files sooner would break the promise that a frozen mount can still read what it has open. So a directory store now lets a block take only half of the room that is left. Large writes stop before
small ones, and one that succeeds has left as much room as it took. The script then passed three runs of three. RADOS and S3 know their room too roughly for such a rule.

## Are ballast and pacing needed?
We switched each off, on real Ceph. Without ballast, the `rm` in `a_bucket_that_somebody_else_fills_to_the_last_byte_can_still_be_emptied` hung until the test was killed. Without pacing, one `dd` again
made all three daemons abort, at the 39th file of 64 MiB. With it, the 35th file got `ENOSPC` and all three lived. So both stay. The second is now a test too, `a_fast_writer_that_fills_a_small_pool_is_told_so_and_kills_no_daemon`, which
runs only with `--ignored` because it needs 9 GB.
