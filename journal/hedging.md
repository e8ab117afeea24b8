# Going round a frozen daemon

## The problem
[An earlier entry](frozen-store-daemon.md) kept each log in one placement group, so that a frozen daemon stalls only some logs. Those still waited until Ceph marked the daemon down, about 5 s as we set it up. So did every upload, read and note of a log's end
that met it. And a server whose log and pulse were both stalled looked cut off from the store, so others took its shard, and waited for the same daemon.

`baton bench faults` strikes early in each launch wave. With six daemons and three copies, half of all objects have the frozen one, which is a hard case.

    scripts/bench --on rados --daemons 6 --gateways 2 --mounts 0 faults --fault freeze-store \
        --seconds 15 --warm-up 3 --clients 40 --tasks-per-second 4 --software-files 300

Each row is one run with three freezes of 10 s, on four cores of a machine at a load of over 100. Each adds one change to the row above, by switches that were built in only for this.

| | Takeovers | Median task, s | Longest task of each freeze, s | Store writes a task |
|---|---|---|---|---|
| No hedges | 6 | 2.46 | 7.4, 7.3, 5.4 | 20.0 |
| Pulses | 0 | 2.28 | 6.0, 6.3, 5.2 | 20.2 |
| Uploads | 0 | 1.87 | 6.0, 4.7, 5.5 | 20.6 |
| Logs, and the notes of their ends | 0 | 0.12 | 5.6, 5.8, 4.9 | 22.3 |
| Reads | 0 | 0.10 | 5.4, 5.4, 4.5 | 22.1 |

A sync needs its upload, its record and its note, so none of those gains much alone. An earlier run with all but the notes had a median of 2.7 s. The gain of the reads is within the noise here.

## Why the longest task stays at 5 s
We expected 1.5 s. The requests that were stuck, by librados's `objecter_requests`, were largely reads. So we froze a daemon under a plain program that read 100 objects from any replica twice a second.

| The frozen daemon is the group's | Most reads are answered until | None is answered until |
|---|---|---|
| Primary | 1 s | 5 s |
| Replica | 2.5 s | 5 s |

A group serves reads under a lease that all of its daemons must renew. Once that has run out, no copy can be read until the daemon is marked down. A task that needs a block which no gateway has cached, or a directory that its shard must load, waits for that.
Only a second copy in another group would help, or a shorter `osd heartbeat grace`. With N daemons, three in N of such reads are affected.

## When to hedge
One rule serves all (`cores/router/src/hedging.rs`). An attempt is late after four times the usual, and the usual rises faster than it falls, so nothing is late in a queue that moves. Hedges are paid for from a budget of one in twenty, and those that win are repaid.
A fixed tenth, which we first planned, would run dry when half of all uploads stall.

We feared that hedges would worsen an overload. With 45 cold clients at 40 tasks a second, four cores could not keep up. In two alternating runs each, the median task took 1.3 and 1.5 s with hedges, and 2.6 and 3.9 s without.
The store took 9.7 writes a task, against 8.4. So they did no harm there. We do not know why they helped, and did not try thousands of clients.
After a freeze and a takeover on that file system, `fsck` found all sound, and `gc` no stray block.

## Logs
| Option | Why not, or why |
|---|---|
| Move the log by a swap of the claim | The claim has the frozen daemon as often as the log. It also changes replay, trimming, `fsck` and `adopt` |
| Write each record to two of three places | Every append would cost three |
| *Chosen:* a record counts in any of six places, and a fence only in all | An append that is on time costs nothing more. It is all inside the store, whose promise stays "created only if absent" |

The first two were weighed on paper. `io/store/src/rados/places.rs` has the rule, and a test that races an owner, two successors and a reader through the real code in 20,000 random orders. That is not exhaustive, and the simulator's store has no places.
Early answers and blind fences are untouched.

A successor must know to fence all six. An owner therefore uses a spare only after a record of level 14 has counted, and replaying that raises the successor's level.

**The price.** A fence takes two rounds, each absent record that a replay looks for takes six reads, and trimming looks at five more objects for each segment. A takeover now needs six groups for the log and eight for its end.
So one that happens *while* a daemon is frozen will mostly wait for Ceph, where it sometimes did not.

The note of the end is swapped, so the store cannot do the same for it. The shard writes a late note to the next of eight objects, and a successor takes the furthest. In our pool all eight of one shard happened to have daemon 0, so one shard's syncs did wait.

## Uploads
| Option | Why not, or why |
|---|---|
| Spare places in the store, as for logs | Each deletion would look in all. And a writer could put other bytes ahead of a block that it had committed |
| A new number from the file's counter | A flush may name no number below an earlier flush's, so a later batch would be refused |
| *Chosen:* each block has twelve consecutive numbers | Nothing stored changes. The flush names the one that won |

The losers are discarded, and a gateway then gives up their puts, which frees their places in its lane. No name is used twice, since its discard may be on its way. A put that lands after its deletion is left to the daily sweep.
Only clients of RADOS hedge. In a directory all names wait for the same disk.

## Takeovers
A late pulse is written under further names too, and any of them shows that the server has the store. Whether a successor could do better is left to `reach`, which has the others try the very object. We had planned a probe by the candidate, and did not need it.

## Also found
- A gateway probed its store again only after 100 ms, and clients pass it over after 80. It now does so after 20. We did not measure that by itself.
- A daemon takes 256 requests at once, and those that wait for a frozen replica count. Our set-up lifts that limit. This is reasoned: our runs stayed below it.
- With eight notes to read, a shard at first went on after the first, and took one answer for another. The simulator showed that in one seed of nine.

## Ceph's own settings
We hoped that a longer read lease would keep replicas answering until the daemon is marked down. Each row is one run of the command above with `--seconds 18 --warm-up 4`, on a busy machine.

| `osd heartbeat grace`, and `osd pool default read lease ratio` | Longest task of each freeze, s |
|---|---|
| 4 and 0.8, as we set it up | 5.5, 5.7, 5.4 |
| 4 and 1.5 | 5.2, 5.7, 5.6 |
| 2 and 0.8 | 3.4, 3.5, 3.5 |

None caused a takeover. We keep 4, since we have not tried whether 2 marks busy daemons down. Some syncs also waited 5 s, which we did not trace.
