# What a shard's thread spends behind the keepers

All is from `perf` on two cores of a very busy machine that has no counters of instructions. The load is `bench crowd` with TLS and three keepers. Shares are steadier than times, which vary by a third.

## A shot's task
A task is 15 requests, of which 12 are changes.

| Share of the thread, % | At 900 tasks a second | Full, with a backlog: before | After |
|---|--:|--:|--:|
| Requests in the core | 42 | 51 | 67 |
| ... drafts; commits; facts for the reply | 11; 11; 8 | 15; 14; 9 | 21; 18; 12 |
| Housekeeping | 1 | **20** | **5** |
| Encoding records and checkpoints, and write-back | 9 | 8 | 10 |
| Sending to keepers | 14 | 2 | 3 |
| Clients' sockets, and waiting for them | about 22 | about 10 | about 8 |
| ms a task | 0.68 | 0.54 | 0.38 to 0.39 |

The last row's two full runs were made in turn. Later runs took 0.37 to 0.46 ms. The old servers of [another comparison](overload.md#twice-the-capacity) took 0.36 and 0.39 there, so **the gain is shown in the profile, and not in those times.**

**Housekeeping grew with the backlog.** Four times a second it searched the tree of holds five times for each of up to 32,768, and a backlog is mostly holds. It now walks the tree.
Two small tables became hash maps, and a hold is replaced in place. Each was worth 1% or less.

The roofline that we had estimated is 0.29 ms, for the twelve changes alone. What is left is flat: the largest function is the search of B-trees, with about 10% from a dozen callers, and the holds take about 15% in all.
Keepers cost a full thread next to nothing, since one append then carries a hundred changes. So one thread carries about 2,600 tasks a second, and no tuning will make that 7,000.

## A lookup that misses the memory
`rate --kind cold` on two million files, with a cache of 8 MiB and a directory for the store. It takes 51 µs of the thread, and 105 to 135 of the server.

| Share of the thread | % |
|---|--:|
| Unpacking 100 names, and 64 inodes, for one of each | 37 |
| Waking a thread of the store | 14 to 25 |
| Checking and admitting the head | 8 |
| Trying the request first, and starting the load | 5 |
| Sockets | about 7 |

We had the shard wake one thread for all of a turn's loads ("Wake one thread for all of a turn's loads of heads"). In two runs each, in turn, its thread took 46 µs for 51. But the server took 118 for 107, and served 13,200 a second for 14,800. It was reverted.

Next we would search a packed section without unpacking it. By the profile that saves about a quarter. It does nothing for a lookup that also wants the listing.

## Not reached
- **A move's pause** among 2,000 clients was 40 to 101 ms, with both servers on two cores, and the keepers sharing two with all clients. The target is 50.
- **A writer among 10,000 readers** was not measured, since they do not fit on two cores. Revocations leave 128 at a time, so they take 78 round trips at least.
- **Renewals** are most of what servers hear on a farm: about 35,000 of 50,000 messages a second, by the counters of a night of 200 tasks a second. Each is three packets. [Renewing for less long](packets.md#what-lost) has lost before.

## One directory on several shards
Two thirds of a full thread are the changes themselves. Three shards with separate directories have done 4,500 tasks a second where one did 1,675, on the same cores. That led to [stripes](stripes.md).
