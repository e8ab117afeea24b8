# A slow failover

One run of `baton bench failover --clients 4300 --seconds 20`, on one machine with six servers and after two storms, had an `fsync` of 5.2 s.
The bound is 4 s. Its logs were not kept, so **its cause is not proven**. This is what five more failovers of `cb817b4` showed. The machine was
shared, with a load of 40 to 190 on 32 cores.

| Storms before | Store | Records replayed | Takeover took | Longest `fsync` |
|---|---|---|---|---|
| two of 5 s, with rests | memory | 143 | 0.06 s | 2.2 s |
| two of 8 s | disk | 520 | 0.56 s | 2.3 s |
| two of 16 s | disk | 2,212 | 1.66 s | 2.3 s |
| the same cluster again | disk | 277 | 0.34 s | 2.3 s |
| one of 6 s | disk | 624 | 3.42 s | 10.3 s |

## The replay had no bound
A takeover takes about a millisecond for each record, and hides behind the 2 s wait for the old leases only up to about 2,000 records.
A checkpoint is due after 1,000, and yet one run replayed 2,212. A checkpoint waited until the log before the last one had been deleted.
Watching the store showed about 300 records deleted each second against 200 appended, so that trimming took four seconds of every five.
Once deleting is the slower of the two, each log is longer than the last. Storms are what would bring a shard to that state.

A long log is now checkpointed whatever is left to trim, and the claim names the rest for a successor.
`a_store_that_is_slow_to_delete_does_not_lengthen_the_replay` fails without that.

## A stalled disk
In the last run the shard's appends had fallen from 200 a second to about 30 before it was killed, and a short log took 3.4 s to replay.
Other work was using the disk. We take that for a stall of the store, which the bound excludes, but did not trace it.

## Wrong guesses
- The listener's queue overflows: the kernel counted no overflow.
- Moves put checkpoints off: they can, up to twice the bytes, but these runs had too few moves.

## A dial that hangs
That would fit the figure, though no run on real processes showed it. The simulator then did (seed 11563 with `--buffer-names`, at 554ab08): a writer reached a candidate
that froze before it greeted, waited 8 s for the greeting, and was taken for silent. Reading the real dialer gave three ways to hang, all now closed.

- The shard froze between its server's welcome and its own greeting. The client had said nothing, so the dialer saw no silence and asked for no news. It now
  counts the greeting as owed, and the core gives up after three quarters of a read lease.
- The connection died after it was accepted, while its server stayed well. No takeover ended the wait, so it took the dial's whole 5 s. An attempt now gets 1 s, and each further one twice as long.
- A dial that had failed waited for a survey before it tried again, and a survey that began during a cut could take 3 s. It now waits 0.3 s for one.

The independent check then had renames stall for 5 s after four shards had resigned from one server. No mount had logged a failed dial, which left the dials between shards. The survey's task, from
the section below, ran on its caller's runtime. Each shard has a runtime of its own, so a shard that stopped during a survey took the task with it, and the dialer believed for ever that a
survey was under way. From then on, any dial of that server that was misdirected once hung for its whole 5 s. Surveys now run on the runtime that made the dialer. The first slow failover is older than that fault.

In the same run a successor lost its swap of the claim, probably to the resigner's last checkpoint, and started again 0.3 s later. It now reads the claim again instead, and a shard that is resigning begins no checkpoint.

## A frozen client in a shared dialer
A dialer asked for news of the cluster under a lock, in its caller's task. The benchmark freezes a client by not polling its tasks. One that
held the lock, or was next in its queue, kept every client of the process from finding a new server, so their writers looked silent.
`a_client_that_freezes_while_it_asks_for_news_holds_up_no_other` shows that on the old code. That it caused the two stale reads after a power
cut on separate machines fits what was seen, and was not run again there. The survey is now a task of its own.
