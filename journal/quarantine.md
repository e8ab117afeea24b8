# Work that kills its server

## The problem
Clients send a request again until it is answered, and successors resume transactions and background jobs. So one request that
aborted a server, a rewrite of a very sparse file, killed all three of a cluster in turn. That bug is mended, but the next must not
cost the cluster.

The difficulty is that a death is no evidence. Servers that are killed one after another, as in every fault test, also die with the
same requests outstanding.

## Options
These were weighed on paper. Only the last was built.

| Design | Why not |
|---|---|
| The client counts the servers that died under a request | Fails innocent requests, and knows nothing of background jobs |
| Catch the panic, and go on | Misses aborts, endless loops and lack of memory, and the state is in doubt after a panic |
| After a crash, log each resent request before trying it, one at a time | Two writes to the store for each of thousands of requests, in the middle of a takeover. A kill between them still blames the innocent |
| **A watchdog records what a task is seen to do** | Chosen |

The shard shows its current task in a cell, at the cost of two uncontended locks for each. Panics, failed allocations and stack overflows all
end in `SIGABRT` on the guilty thread, whose handler waits until the watchdog has written the task to `quarantine/N`. A task that is
about to be killed for its memory cannot be asked afterwards, but it takes time to get there. So one that has run for half a second
is written down while it still runs, and struck out if it ends. Two such strikes refuse it. To be blamed wrongly, a request would have
to hold a shard's thread for half a second on two servers, each of which was killed just then.

A program that gets `EIO` may try again, with a new request. After two fatal requests of the same kind on the same file, all such are refused.

The watchdog has a store handle of its own, since a pooled connection may be driven by the very thread that is stuck.

## Tests
`testing/cluster/tests/quarantine.rs` poisons a request, a transaction's step and a write-back in real servers, through a switch
that release builds do not have, and counts the survivors. It also kills six servers under a stream of innocent requests.

## Later: only aborts and stuck threads
The strikes for half a second were a guess. They never expired, so two accidents, months apart, could put an innocent write-back in quarantine for good, and
every change to its directory would then fail. Every slow turn also wrote to the store twice. They are gone. Since every piece of work has had a budget of keys, we know of no task
that could have its server killed for memory. One that is stuck for 10 s is still recorded. A strike now counts for a day, so that a cause which has gone needs no operator.
