# H226: a server that is full of packets is taken for dead

Fixed, as [Overload must make no work](../overload.md) tells. Its case is `cold_crowd_at_a_server_that_is_short_of_processors`.

It was seen in two of three nights with 4,300 clients, which had a p99 of 14 and 25 s and no wrong answer. All of this is from their logs and meters.

## What happened
| | The first | The second |
|---|---|---|
| Before the wave | The server had a tree that all clients share, and its host took 40 to 50% of its processors | It also ran a dead server's shard, to which only 1,400 clients had links |
| In the wave | It stayed at 50,000 packets a second, and served 3,000 to 6,000 requests | 2,900 clients dialled it in 4 s. It stayed at 75,000 packets a second |
| 5 to 7 s later | Handshakes were given up by the hundred each second | The same |

Its peers could then make no new connection to it, which counts as being cut off, and took its shards. All clients dialled the successor at once, and the same happened there.

The handshakes came after the overload. We take them for clients' redials: a connection whose bytes go unacknowledged for 2 s is given up, and a shard that is silent for 1 s is tested with new ones. In the second case the number of links does fall from then on.

## Why the balancer did not help
It counts requests, and the shard thread's share of a processor. A machine that is full of packets serves few requests, and its thread was 55 to 75% busy.

## Was it a recent change?
Release 0.2.0 had none in two nights, on hosts that took 25% and not 35. We found nothing in [that day's changes](../packets.md) that adds a dial. Pacing spreads the dials after a move, and settlement makes fewer.
The stricter rule for correcting a plan cannot have mattered, since no correction would have been due. Five nights are too few to rule any of them out.

## What we meant to try
- Greet other servers ahead of clients, or count a failed check for less while the server's heartbeats say that it is busy.
- Let a client keep a link for longer than 2 s while the cluster says that its server lives.
- Count renewals and revocations as load.
