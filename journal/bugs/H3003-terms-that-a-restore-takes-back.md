# H3003: running mounts hung for good once the newest store had been put back

An independent test of keepers started the servers on an older image of the store. They refused it, but claimed each shard again every few seconds, and told the mounts of each term. With the newest store back, the terms were lower than those, and the mounts closed every link.

**The cause:** a mount kept the highest term and the highest revision that it had heard of, for ever. Both live in the store, and go back with it.

**The rule:** no number that the store has taken back may outrank what the cluster says now.

**The fix:**
- A mount, gateway or command gives up a host or a roster that four surveys on end have contradicted, over a second or half a read lease (`dialer/retractions.rs`). Both are hints. If it gives up a right one, the next survey brings it back.
- A successor claims beyond the highest term that it has heard of, so servers that have run through a restore agree after one takeover.
- Revisions of the roster are never used twice, as [H3005](H3005-revision-that-a-repair-leaves-behind.md) says.

**What lost:**
- To announce a term only once the keepers have vouched for it was the first idea. But the claim is how clients find the server that fails their calls with `EIO`, and how they reach a successor while it replays. They would have to link twice in each takeover. It also does nothing for the roster, or without keepers.
- To ask the keepers before claiming puts a read and a round trip before every fence. A claim whose first swap never happens could still be taken back.
- A caller could tell a shard of a higher term, and have it claim beyond that. Any client could then force takeovers.

**The cost:** a mount that has run through such a restore needs about a second more to find its shards. A mount of release 0.3.0 still hangs there, and must be replaced first.

The first two cases in `keepers/taken_back.py` failed before the fix.
