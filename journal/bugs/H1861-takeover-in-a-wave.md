# H1861: tasks waited 15 s after a server lost power in a wave

**Open, and probably no fault of its own.** We take it to be a takeover, a daemon's outage (U20) and a wave (H1743), one after another.

## How it showed
In [the night at full size](../where-the-time-goes.md#the-cuts-of-power-1), a server lost power at 50 s, and within 3 s so did a keeper's machine, which also had a daemon of RADOS. The shard was served again after 2 s. No shard had a queue from 59 s on, and yet tasks of three shots ended at 64 or 65.

## What we tried
We had suspected the clients' own patience with a machine that answers nothing. They have timers of the right size: 8 s for a dial, 10 s for a link that is mute, and 13 s for a dial to an overloaded server.
So we ran `baton bench faults --fault freeze-server --dial-early` with four servers and a gateway, and also dropped every packet to and from the frozen server's port, so that its kernel was silent too. That was on two cores of a very busy machine, before the fix of [H1860](H1860-unavailable-placement-groups.md).

| Load | Faults | The longest task's wait, s | What it waited for |
|---|---|--:|---|
| 200 clients, 8 tasks a second | The server | 3.9 | Mostly the successor's read lease |
| 1,200 with TLS, 30 a second, `--only shot` | The same, three times | 6.1; 3.1; 3.7 | The same. The first strike also met a backlog on the cores |
| 1,200 with TLS, 12 a second | The same, three times | 12.2; 16.0; 8.8 | The two cores. All kinds of call were slow, reads most, and the wait fell evenly as the backlog went |
| 200, 4 a second, on four daemons of RADOS | The server, and 2 s later a daemon is frozen | 8.0 | The takeover, and then 5.6 s for the daemon. All tasks ended within 2.2 s of each other |

The third row has the size of the symptom, and we first took it for that. But no run had a group of tasks that waited for a fixed time after their shard was served. A client breaks its links and gives up its dial as soon as any server tells it of the successor, so none of those timers runs out.

## What fits
A daemon that is silent from 53 s is routed round at 59, if Ceph takes as long as it did here. That is when the queues went. Until then a shard could not load a head from that daemon, which explains 1,720 requests that waited at an idle shard. The last 1% of tasks were due from 50 to 52 s, and had waited 9.8 s in lookups.
Nine seconds of those shots' tasks then went on together. They were a wave of their own, and without any fault a wave's tasks took up to 7.2 s, at the gateways, where no shard's queue shows it.

This is an inference. We did not keep that night's samples, and one machine cannot show a timer that runs out only among 4,300 clients and 24 servers.

## Why it stays
Only a read from a replica could shorten the wait for the daemon, and that can [abort Ceph 16](H311-read-aborts-a-daemon.md). It has no test, since that would need both Ceph and a timed bound.
