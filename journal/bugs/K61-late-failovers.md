# K61. A failover now and then takes longer than its bound

## How it showed
The benchmarks and the check under faults found it. In one failover with 4,300 clients an `fsync` took 5.2 s. In runs of the independent check, calls took 4.6 and 4.7 s. After a partition, a shard once took 15 s to return to its server.
With seed 4740 an append took 4.17 s on an overloaded machine, when one shard was taken over and another resigned half a second later. It seems to have waited for both.

## Cause
None is proven. [A slow failover](../slow-failover.md), [the takeover](../takeover.md#a-shard-that-was-handed-round) and [the independent check](../independent-check.md) tell what would fit the earlier ones.

One cause can be shown. A successor must notice the death, replay the log and greet the clients, and the bound allows it two seconds beyond the read lease. A machine that is short of processors takes longer.

## Fix
What would fit was mended: a replay without a bound, dials that hung, and a shard that was handed round. None of those is known to have been the cause.

For a lack of processors there is no fix. A call cannot be answered before a successor has done that work, and to fail it at the bound would be worse than to be late.

## Tests
The case `takeover_by_servers_that_are_short_of_processors` is expected to fail sometimes. Those sightings have no test.

## In the simulator
In seed 10012919 of `--squashed`, a sync of all files took 4.009 s beside one stalled link of another client. It was waiting for other clients to catch up. `a_sync_beside_one_stalled_link_keeps_its_bound` in `testing/sim/tests/stories/seeds.rs` is expected to fail.

Seed 870 of the default runs then showed the same, at 4.001 s, and one cause. A `syncfs` had others catch up with its files, and only then with its directories, so it waited a silent mount out twice. The two rounds now run together.

On a saturated machine servers can also take shards from each other in circles: see [the test runner](../test-runner.md).

## A sync that waited for recalls without end
We ran the simulator's six seeds again on 799bf1cb. Five now take another course and pass, so they could not be traced. In 11113779 of `--strained`, a `syncfs` took 3.04 s with a read lease of 1 s.

It had asked that nobody go on showing a directory's old times. The shard waited until *no* revocation in that directory was under way. A client on a thin link answered none in time, but its old requests kept arriving, and each was granted
the directory's inode. The shard was short of capabilities and recalled it at once. So one revocation began as the last one ended, three times, and it could have gone on for as long as the link was thin.

Those later grants had the new times. The directory's table now notes when the leases end of all who may have had the old ones, and the sync waits for no revocation that begins after that.
`a_sync_of_a_directory_does_not_wait_for_the_recalls_of_later_grants` in `cores/shard/src/caps/mod.rs` shows it.

## Servers that start together
After `kill-all-servers`, calls passed their bound by up to 0.2 s even under half of the check's load. The first returned 2.8 s after the restart, though a shard took only 1.2 s to serve.
Each server listened, and then called the others twice before it answered anybody, so all waited out two timeouts. A server now hangs up on callers until it has joined.
The case is `server_that_is_starting_keeps_no_caller_waiting`. The gain of 1.5 s is by arithmetic: we did not run that fault again.

## Late calls with no fault
The check's whole load fills four cores, with a flat profile. Renames of one name then queue for 4 to 8 s. A mount whose rename loses a race waits for its turn, finds that its kernel must begin again, and queues a second time. We did not change that.

H223, the reads of 9 s, was at least in part the check's own: it followed a growing log by many calls, and timed them as one.

## Servers that take shards in circles
Three monitors that each waited 1.2 to 1.7 s for a processor, half of the time, made 25 takeovers in 100 s, even after the fix of [H301](H301-server-that-keeps-crashing.md). Each took the others' silence for death.
A server that has itself stalled twice within 5 s of running now bears with a silent host for twice the shorter stall more, up to 3 s. One that is well does not wait, nor does anybody if the host's port refuses. So only a successor that is starved is later than before.
The test is `servers_that_are_all_short_of_processors_do_not_take_shards_in_circles`. We did not repeat the storm on real servers. A starved successor still passes the bound, as above.

## A server that hardly runs
One that ran for 10 ms in each 0.7 s sent its heartbeats and kept its shard. Calls went on, but a rename took 7.9 s.
We had a server resign after three stalls of 0.4 s on end, if most others were steady. That worked in the core's test. On an overloaded machine, though, servers that were all starved resigned to each other, and in two runs of 20 a new cluster's shards were not home within 30 s.
It was removed. `a_server_that_hardly_runs_loses_its_shard` is expected to fail.

## U23, looked for again
7,200 new seeds, of the default runs and of `--strained`, `--squashed`, `--slow-store`, `--keepers` and `--gateways`, had no late call. The earlier campaigns that met any were many times larger, so that proves little, and U23 stays listed.
