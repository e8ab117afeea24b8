# Where a full night's packets go

## The problem
[The second trial at full size](full-size.md#the-second-trial-held-and-missed-its-targets) had a p99 of 6.4 s. A packet cost about 100 µs of processor there, and a server was full at 30,000 to 40,000 a second in each direction, long before its shard's thread was.
We had blamed the server that has the hot shot, and meant to spread that shot. First we counted.

## What the trial's own counters say
From each server's `/proc/net/dev`, over the night of 80 s without moves, with its start and its audit. Every server also had two or three shots.

| The server of | Packets in and out, millions | Sent, MB | Dropped |
|---|---:|---:|---:|
| Shots only, 20 of them | 1.1 to 1.7 | 270 to 450 | 0 |
| The textures | 2.3 | 363 | 0 |
| The software | 3.0 | 3,815 | 0 |
| The root | 3.1 | 477 | 0 |
| **The assets** | **6.3** | 1,128 | **17,202** |

So one server was near its limit all night, and every task goes through it. It was not a shot's.

## Messages by kind
Counted in the servers' drivers, with 240 clients, 6 servers and 1,800 tasks. Each client's pace and the artists' are as at full size.

| For each task | Messages | Why |
|---|---:|---|
| Renewals | 23 | Five links, each renewed every 0.8 s until 6 s after its last use. Each is three packets, with TCP's acknowledgement |
| Revocations by the assets' server | 12 | A publish is a `mkdir`, a `symlink` and a `rename`. Each is a round with all who have the listing, and each answer was a packet of its own |
| Lookups there | 4.5 | The link, the new version and the file, in turn |
| Requests to the shot's server | 15 | |
| Orders to witnesses | 13 | Two for each change, and as many answers |
| Writes of the log and of its end | 13 | |
| `FindGarbage` | 4 | Gateways have their uploads settled. **Each question was asked by new clients, which dialled every shard and were redirected by the first** |

In a later night of 100 s at full size, the servers opened 162,000 connections, each with a TLS handshake.

## The 892 slow readers were not slow
All but 7 of those 1,543 reports concerned assets that the balancer had moved apart. A client uses each of those less often than every 6 s, so at any moment some hundreds of leases a second are running out.
A round took 0.4 s, and whoever's lease ended before its answer was read was reported. The reports came in clumps 0.4 s apart, one for each round. They cost the writer nothing: publishes took longer in the night without moves.
A reader is now called slow only if it has had a quarter of a lease to answer.

## What we changed
| Change | By itself |
|---|---|
| **A crowd that follows a few names gets no listing** (`Caps::is_followed`), so only a publish's rename revokes a name. One lookup then leads through the link into the version | In the night above, the assets' revocations fell from 21,600 to 12,600, and its lookups from 8,100 to 5,200. Both include the cold start |
| **Notices to a crowd are paced** (`notices.rs`): 128 unanswered at a time, and any reply or renewal takes them along | `flush-move --clients 1000`: the longest pause went from 55 to 37 ms, and the longest `fsync` from 139 to 381. `fanout --clients 3000`: 202 and 198 ms at the median. One run each, on a busy machine |
| **Settlement keeps its clients,** and asks each shard about many files in one packet | At full size, servers opened 67,000 connections and not 162,000. With two gateways the clients are often idle for too long, and redirects rose from 450 to 2,000 |
| At most two orders to the witnesses are unanswered | Nothing on one machine, where they answer at once. Not measured alone elsewhere |
| A client answers what came together in one packet | Not measured alone |
| The balancer corrects a plan only for load that has lasted 4 s | Not measured alone. Its moves for load in a full night fell from 42 to 12 |

The local figures come from one build with all of these, and with the first of the shorter renewals below. Each row has the counter that only its change should touch.

| At full size, one night each, with other changes of that day | Before | After |
|---|---:|---:|
| Packets of all servers, millions | 44 | 32 |
| ... a second between waves: the assets' server; a shot's | 67,000; 11,000 | 39,000; 8,300 |
| Segments that servers sent again | 187,000 | 14,000 |
| Wait p50; p99, ms | 528; 7,111 | 541; 3,244 |

That second night [does not count](full-size.md), because of its clocks. The next two had a p99 of 14 and 25 s ([H226](bugs/H226-full-server-taken-for-dead.md)). So the packets are fewer, and a better p99 is not shown.

## What lost
**Renewing for less long after a short visit.** It saved 3.3 renewals a task, and cost 2.5 lookups of caches that had lapsed. Doing so only after a visit that wrote gave 1.17 million segments against 1.15, in one overloaded run each.
Both are in the history, just before "Renew every link for three leases again".

## What was not built
- **Spreading a shot's directories.** Ten of a task's 15 requests there concern one directory of frames, and come a second after the rest. So its server's peak would hardly fall, each part would cost every client another lease, and one reply could no longer bring the whole shot. This is reasoning, and no trial.
- **Weighing renewals in the balancer.** The servers of shared trees take 20,000 packets a second for next to no requests. They look idle, and a wave fills them first. This is what we would try next.
