# Leases and capabilities

## The problem
A writer must wait at most one read lease however many readers are slow, a dead writer must not block a file for ever,
an outage must expire nobody, and a render task, which opens hundreds of files, must not pay a round trip for each.

## Read leases
Grants, revocations and renewals share one ordered link. The shard waits only for the lease that a reader held when the
revocation was sent, because any later renewal is behind the revocation. The starting design counts a renewal only once
the client has applied all before it; the order of the link gives that for nothing.

When a link breaks, the client drops what it sponsored. That costs a cache per broken connection, and saves a retransmission buffer per
client. At first its reader could then acknowledge nothing until its lease ended; [now it is asked again](time-bound.md#a-reader-on-a-new-link).

## One lease per hold, not per session
A *hold* is the logged side: the grant to write, the locks, and the claim on an unlinked file. With a write lease per
session and shard, a client has to know every shard at which it holds something, and a lost move notice lets the lease
lapse (CephFS evicted clients that way). So each hold has its own lease, renewed by any request that names it, and that
request is routed like any other. It costs one small request per long-held file every five seconds.

It also removed the durable record per session that the starting design needs for garbage. A block's name contains its
hold, and only that hold can commit it; once the hold is gone, an unused block is garbage for certain.

## Readers do not take the buffer away
Logs are tailed while they are written. Recalling the buffer, as CephFS does, turns each later line into a store write
that the *render* waits for. Here a reader *prods*: the writer flushes what it has and goes on buffering, and the reader
is served uncached. The tail pays, not the task.

## Opening is free
Telling the shard of each open would be a round trip per file. Instead an unlinked file is kept for a write lease and a
read lease, and a client takes a hold only on a file that is open and no longer covered by a capability. Space comes
back 22 s late.

## A directory's times
The first create in a shot that a thousand clients have walked through would wait for the slowest of them. Withholding
the times from large audiences would instead make every client ask again every two seconds, for every quiet directory.
So the revocation is sent and not waited for: the link's order and the lease bound the lag to one read lease. With eight
holders or fewer the change waits up to 50 ms, which keeps the times exact between a few workstations.

## How long they are
`journal/scripts/lease-lengths`, three runs, on a machine at a load of 25 to 60. Three thousand clients each read a cached file five times a second.

| Read lease | Messages a second | Servers' cores | A writer's wait, 1% of readers deaf (s) | Longest `fsync` when the server is killed (s) |
|---|---|---|---|---|
| 0.5 s | 26,300 to 27,300 | 0.39 to 0.47 | 0.58, 1.31, 1.68 | 0.72 |
| 1 s | 12,900 to 13,100 | 0.27 to 0.28 | 0.95, 1.01, 1.01 | 1.21 to 1.27 |
| **2 s** | 6,400 to 6,500 | 0.18 | 1.78, 1.88, 2.13 | 2.23 to 2.27 |
| 5 s | 2,300 to 2,800 | 0.13 to 0.19 | 4.16, 4.23, 4.64 | 5.31 to 5.35 |

Both waits follow the lease, and renewals its inverse. We guessed that shorter would always be better for the writer. At 0.5 s it was
worse than at 1 s in two runs of three, and 3.5 s in a trial at a load of 150. We did not find out why. Such a lease is about as long
as the burst of 3,000 returning readers, so the writer may be losing its own.

One second works, and suits a small cluster. We kept two. The cost is for each link in use, and a farm's client has several; and
the lease is also how long cached reads go on when the store or a server falters, where a killed RADOS daemon stalls writes for 0.3 to 1.2 s.

The write lease of 20 s was not chosen by measurement. It costs almost nothing to renew, and it trades two harms that are each just its
length: how long a dead client's file stays unwritable, and how long a cut-off client keeps its unsynced writes. It outlasts a frozen
store daemon and a takeover together, and `baton evict` ends it sooner.

## An eviction that could be lost
`baton evict` only set a hold's clock back, in memory, and reported success. We found by reading that a takeover restarts those clocks, and that a hold on its way between
shards is at neither. A test showed the first: evict while a successor is still waiting, kill that too, and the lock stays for a whole write lease. An eviction is now logged,
and answered once durable (`04c7af4`).

A move can still carry a hold from a shard that has not been told to one that has. We weighed having importers remember evictions, but a memory that outlived its
purpose would throw away a healthy client's writes. Stopping moves meanwhile needs two rounds and a timeout. Instead each shard says for how long none of that session's
holds has left it, and the command asks again unless that covers the whole round.
