# Leases and capabilities

## The problem
A writer must wait at most one read lease however many readers are slow, a dead writer must not block a file for ever,
an outage must expire nobody, and a render task, which opens hundreds of files, must not pay a round trip for each.

## Read leases
Grants, revocations and renewals share one ordered link. The shard waits only for the lease that a reader held when the
revocation was sent, because any later renewal is behind the revocation. The starting design counts a renewal only once
the client has applied all before it; the order of the link gives that for nothing.

A broken link is not resumed. Its reader stays on the books, unable to acknowledge, until its lease ends, and the client
drops what the link sponsored. That costs a cache per broken connection, and saves a retransmission buffer per client.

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
