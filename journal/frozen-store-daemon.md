# Riding out a frozen store daemon

## The problem
RADOS acknowledges a write once all three replicas have it. A daemon that freezes therefore stalls every placement group that it is in,
until the monitors mark it down: 5 s as we configure Ceph, and 20 s or more by default. Log records were spread over all groups, so every
busy log met that daemon within a few appends, **however large the pool**. And the log was the shard's lease, so after 2 s cached reads stopped too.

## What we did
**Each log stays in one placement group**, by an object locator (`20855f8`). A frozen daemon then stalls about three in N of the logs.

**A read of the claim also extends readers' leases** (`df9f5ff`). A successor swaps the claim before it fences, and waits a read lease after
its fence. So an owner that finds the claim still its own may promise a read lease from when it asked, just as after an append. It was
reading the claim four times a second already. Only renewals go by this: serving, committing and expiring holds still need the log, and the
fence is as it was. That lease [has since been shortened](takeover.md#where-the-time-beyond-the-read-lease-went) to 5/8, after the figures below. It relies on reads being linearizable, as a takeover already does. For RADOS that means Octopus or later.

`cargo run --release -p baton-testing --example frozen_daemon URL PID`: twelve daemons, twelve shards, three runs with another daemon
frozen in each, on a machine at a load of 70 to 100.

| Of twelve shards | Before | After |
|---|---|---|
| Stalled an `fsync` | 12, 12, 12 | 3, 3, 3 |
| ... for | 4.9 to 7.8 s | 4.9 to 5.5 s |
| Stalled a cached `stat` | 12, 12, 12 | 3, 0, 1 |
| ... for | 2.9 to 6.4 s | 0.7 to 3.6 s |

We feared that one group would be a bottleneck for a log. In three alternating runs of `rate --kind create`, the median with 8 clients was
9.2, 6.0 and 6.0 ms before and 11.6, 5.3 and 8.3 after, and with 300 clients the rate was higher after. That is noise, and rules out only a large cost.

## What we did not do
[A later entry](hedging.md) goes round the daemon.

**With three daemons, nothing helps a writer**: each is in every group. In one run all twelve shards stalled `fsync` for 5.0 s. Cached reads
stalled for 0.7 to 0.8 s on seven, presumably once the group's own read lease had run out, and for 3.0 s on five. The independent check,
with three daemons and moves under way, still sees 10.3 s for an `fsync` and 5.8 s to open and read a cached file.

- *Two of three separately placed copies of each record.* It triples the log's writes, and a conditional write to a majority is a consensus
  protocol of our own, with half-written records for a successor to settle. That is the fence itself, and we did not want to touch it.
- *Moving a stalled log to another group,* by a swap of the claim. It looks safe, since a successor swaps the claim too, and would free most of
  the remaining quarter. It changes recovery, and we had no time to model it.
- *Uploading a stalled block again under another name.* An `fsync` of a large file still stalls if any of its blocks meets the daemon, and so does
  a page that must be loaded. Blocks are now read from any replica, but a read that picks the frozen one waits.

## A killed daemon that cost 22 s
It usually costs under 2 s. We suspected librados's timeouts, and running the same seed again showed nothing. The monitor's log of the bad run did. Another daemon had been
frozen just before, and one placement group had taken more writes meanwhile than Ceph's own log of 10,000 holds. Only a busy log's group gets that many: it is the price of
keeping a log together. So the thawed daemon needed a backfill, which had not moved when the next was killed 7 s later. That left one good copy, and Ceph takes no writes until
it has two. They came when the killed daemon was back, after 22 s.

The backfill was slow because virtual disks say that they rotate, and Ceph then sleeps 0.1 s for each object that it recovers. Our set-up overrode that guess for BlueStore and
not for recovery; now it does (`4753bc2`). A test plays the same sequence. Its append timed out after 30 s before, and goes through now. On disks that really rotate the
danger stays, so [operations.md](../docs/operations.md) says so.
