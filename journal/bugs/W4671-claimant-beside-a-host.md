# W4671: a claimant stayed beside a host that was back

**Found by** the simulator's seed 1121, at commit 0b05585d: "the size is less than a change had made it". It has not been shown on real processes.

**How it showed.** The store refused `data/`, and a server was paused for over a second. Another began to take its shard, and was refused. The first woke and served on in its old term.
A writer with kept appends was linked to the second, which failed its calls. The host heard nothing of that writer for a read lease, took it for silent, and gave another mount's `stat` the old size.

**Cause.** Only a higher term ended a takeover. So a candidate that the store refused stayed for as long as the refusal, and every server named it to clients as the shard's claimant, though the host was well.
Clients that dialled it got `EIO`, and those that had not heard of it stayed with the host. Release 0.3.0 has the same code.

**Rule.** A server fails a shard's calls only while the shard has no host. The stand-in for a damaged claim kept that rule already.

**Fix.** The failover monitor stops a refused candidate as soon as the host is in touch and answers for the shard, or is no longer lost to most servers. Its links close, and their clients dial the host.
The host has been paused or cut off, so it gives each writer a whole read lease to come back.

**Cost.** If the host fails again, the takeover begins anew, and calls wait half a read lease more before they fail.

**Test.** `refusals::a_server_whose_claim_is_refused_gives_way_to_a_host_that_is_back`, among the simulator's stories.

**Options and wrong guesses.** We first suspected the recent changes to callbacks, liveness and the grace. They only gave the seed another schedule. The checker was right: the writer had no fault of its own.
It would not do only to stop naming the claimant. Its links would stay, and it would depose a healthy host as soon as the store relented, as it did in this run.
