# H3004: when most keepers went, another server took a healthy shard, which then stopped

An independent test of keepers killed two of three, with a read lease of 16 s. A server that had not missed them yet took a shard from one that had, and then waited for them. With any lease, a host that paused for a second lost its shard in the same way.

**The cause:** each server learns of the keepers' absence from its own look, two to four seconds late. The monitor took "not missed yet" for "here", and for a silent host it did not ask at all.

**The rule:** a shard is taken from a host that may be alive, or asked back from it, only once most keepers have just answered the taker.

**The fix:** the monitor calls the roll of the keepers (`roll_call.rs`) whenever it has a reason to take such a shard, and goes ahead only on an answer of the last 0.6 s. A host whose port refuses connections, or that has given the shard up, loses it as before.

Comparing the times of the servers' routine looks lost. They are two seconds apart, so every takeover from a frozen host would either wait that long or rest on old news.

**The cost:** a takeover from a silent host waits for one handshake with most keepers. While most are away, the shard of a machine that has lost power shows `no_progress`, and no longer `log_waits`.

`keepers/hosts.py::paused_host_keeps_its_shard_while_most_keepers_are_away` failed before the fix. Three tests in `cores/failover/tests/takeovers.rs` show the three ways.
