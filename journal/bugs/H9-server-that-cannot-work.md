# H9. A server that could not do its shard's work kept the shard

## How it showed
A review of commit 61f4243 found it. `fsync` waited for ever if its server could not reach one RADOS daemon, took no new connections, or had a clock so far ahead that it refused every credential. It waited 32 s if the shard's thread had stopped.

## Cause
A host was judged only by its heartbeats on old connections, and by its writes of `pulse/N`.

## Fix
Each of these faults is turned into one that takeovers already handle, so the failover core and its safety are as they were.

- **A part of the store.** When an operation is late, the server tries a tiny read of its object, and asks the others to. If theirs are answered for a second and its own is not, it counts as
  cut off from the store until it is (`nodes/server/src/reach.rs`).
- **A refused log.** The same enquiry is made with a write of `log/N/probe`, which is deleted at once. A log that is refused to all gets no proof, and stays where it is.
- **New connections.** Servers dial each other afresh twice a second, and at once if a third has failed to. After four failures a server says farewell and stops sending heartbeats to the other, as if a cable had broken, unless that is true of half of
  the cluster (`gossip.rs`). A write then waits about 3.5 s. It waited 5.2 s while the checks were half as frequent, the retries came one after another, and the silence had to be waited out.
- **Clocks.** A server whose clock is over five minutes from a majority's goes by theirs, for credentials and for all else (`clocks.rs`).
  Half of the servers are enough for a time on which a majority has agreed before, so of two servers the one whose clock jumps goes by the other. Heartbeats say whether a clock has kept to that time, so a server that is restarted learns of it.
- **A stopped thread.** A shard that has not reported for a second, while its thread was not ready to run, is given up and taken over (`failover.rs`).
- **A spinning thread.** So is one whose thread has had 1.2 s of a processor without a report. After 12 s more the thread gets the lowest priority. A server does that once in ten minutes at most,
  in case it was only long work. If it spins in a request or a job, that first gets a strike which is not yet proven. The successor serves all else, and keeps that task waiting. It tries the task if the old thread finishes it after all,
  or if nothing more is heard for 20 s. It refuses the task only once that has been stuck for 10 s, as before. No server dies of it.

## Cost
Heartbeats carry the time, and there are two new messages between servers, so the wire's version is 11. With the word on an agreed time it is 13. Two servers alone cannot give each other up for taking no connections.

A strike says whether it is proven, in store format 12. Each check is two short connections. A server that takes no new connections for just a second can now lose its shard, which costs its writers 2 s.
An honest task that takes over 1.2 s of a processor is begun again after the shard's restart, so one of 2 s took 6 s. One that takes over 10 s fails with `EIO`. We know of neither.

Four parts are open. A spin in a task costs other calls 3.9 to 4.0 s, which is the bound itself.
If both of two servers start with clocks that disagree, nothing tells which is right: to follow the earlier one would admit credentials that have expired.
A thread that spins in a replay, an import or a checkpoint is left for half a minute. Those have no budget, so an honest one may take seconds, and a successor would have to begin it again.
And a second spin on one server within ten minutes is left as long.

## Tests
The tests in `clocks.rs`, and the cases `server_cut_from_one_store_daemon`, `one_server_alone_is_refused_its_log`, `server_takes_no_new_connections`, `clock_of_one_server_jumps`, `one_of_two_servers_is_restarted_with_a_wrong_clock`, `stuck_shard_thread` and `spinning_shard_thread`.
For a spin in a task, `a_request_that_is_stuck_is_refused_in_the_end_and_its_shard_serves_others_meanwhile` on real processes, and `a_suspect_is_neither_tried_nor_refused_and_goes_on_once_it_is_cleared` in the shard's `damage.rs`.
`so_does_one_that_starts_with_a_wrong_clock` and the cases `one_of_two_servers_takes_no_new_connections`, `second_spin_on_one_server` and `successor_that_spins_in_its_replay` are expected to fail. The first test of a spin may fail its bound.

## Attack
Five servers with TLS shared four cores with sixteen spinning processes for 40 s. No detector fired, and no shard changed hands. Nor did any with 48 such processes. A busy Ceph was not tried.
A mount's clock was put 30 years ahead and back, and a server's 60 years back. One gateway of two was given a wrong clock, a read-only or an empty store, no descriptors, or lost its large packets. No call failed or hung.
What did hang is in [H51](H51-server-that-cannot-dial.md), [H53](H53-large-writes-to-the-store.md) and [H54](H54-no-relay-helps.md).

At first a thread got the lowest priority as soon as its shard was given up. On a busy machine an honest request of 2 s then starved, counted as stuck, and failed with `EIO`. The first test of a spin checks the priority.
A shard that was given up at home did not go round: its server started it again, and let the second attempt run.
No real task came near the limit. A truncate of 190,000 extents kept other calls waiting for 0.04 s, and with 100,000 holds a move or an eviction in a debug build for at most 0.3 s.
An emulated Linux 6.12 with 13,000 extents gave no shard up, and neither did servers that were all paused for up to 12 s.

A server whose whole store became read-only failed calls with `EIO` for 1.6 s, and then lost its shard. One that was refused only its log kept the shard, and failed calls until that was mended.
To take a shard for that needed another server's proof that it may write that very log, or a log that is refused to all would send its shard round for ever.

A thread that really spun kept its priority 6 s after its shard had been given up, and was the only one with the lowest after 14 s. Synced appends took at most 0.01 s meanwhile.
