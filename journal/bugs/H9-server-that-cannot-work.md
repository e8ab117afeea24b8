# H9. A server that could not do its shard's work kept the shard

## How it showed
`fsync` waited for ever if its server could not reach one RADOS daemon, took no new connections, or had a clock so far ahead that it refused every credential. It waited 32 s if the shard's thread had stopped.

## Cause
A host was judged only by its heartbeats on old connections, and by its writes of `pulse/N`.

## Fix
Each of these faults is turned into one that takeovers already handle, so the failover core and its safety are as they were.

- **A part of the store.** When an operation is late, the server tries a tiny read of its object, and asks the others to. If theirs are answered for a second and its own is not, it counts as
  cut off from the store until it is (`nodes/server/src/reach.rs`).
- **New connections.** Servers dial each other afresh every second. After three failures a server stops sending heartbeats to the other, as if a cable had broken, unless that is true of half of
  the cluster (`gossip.rs`).
- **Clocks.** A server whose clock is over five minutes from a majority's goes by theirs, for credentials and for all else (`clocks.rs`).
  Half of the servers are enough for a time on which a majority has agreed before, so of two servers the one whose clock jumps goes by the other. Heartbeats say whether a clock has kept to that time, so a server that is restarted learns of it.
- **A stopped thread.** A shard that has not reported for a second, while its thread was not ready to run, is given up and taken over (`failover.rs`).
- **A spinning thread.** So is one whose thread has had 1.2 s of a processor without a report, outside any task of the quarantine. The thread is left with the lowest priority. A server does that once in ten minutes at most,
  in case it was only long work.

## Cost
Heartbeats carry the time, and there are two new messages between servers, so the wire's version is 11. With the word on an agreed time it is 13. Two servers alone cannot give each other up for taking no connections.

Two parts are open. If both of two servers start with clocks that disagree, nothing tells which is right: to follow the earlier one would admit credentials that have expired. And a thread that spins within a task is left to the quarantine, which takes half a minute.
To give it up within the bound would hand the same work to the next server every two seconds, until the first strike is written after ten, so one request could stop five servers where it now stops one.

## Tests
The tests in `clocks.rs`, and the cases `server_cut_from_one_store_daemon`, `server_takes_no_new_connections`, `clock_of_one_server_jumps`, `one_of_two_servers_is_restarted_with_a_wrong_clock`, `stuck_shard_thread` and `spinning_shard_thread`.
`so_does_one_that_starts_with_a_wrong_clock` is expected to fail, as is the end of `a_request_that_is_stuck_kills_one_server`.

## Attack
Five servers with TLS shared four cores with sixteen spinning processes for 40 s. No detector fired, and no shard changed hands. A busy Ceph was not tried.
