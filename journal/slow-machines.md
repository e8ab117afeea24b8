# Slow machines

[The third run at full size](where-the-time-goes.md#the-third-table) left three faults: a slow server was given work and lost its shard (H1744), cold lookups were eight times slower than before (P1745), and moves paused for 837 ms.
Its raw samples and logs answered most of the first two. One machine has no host that steals, no tunnel, and no disk of its own for each daemon, so small clusters were asked the rest:

1. What does a cold lookup cost a server and a daemon there, and what bounds it when no disk is slow?
2. Where does the pause of a move among 2,000 flushing clients go, when a packet is dear? And on 32 quiet cores?
3. What do 4,300 readers of the assets, and 10,000 of one file, do to one server now?

What the rules for slow servers gain by themselves was not measured. Three clusters of 24 to 29 machines and one of 32 cores cost 46 core-hours. Their figures vary by half with what the hosts take.

## A slow server
We call a machine's **speed** the time that it worked, as a share of that and what its host stole. In that run the median server's was 65 to 70%, and four were at 20 to 30% for half a minute or more. So the last seconds predict the next.

The logs showed three faults in the five changes of hands:

| What happened | The rule now |
|---|---|
| The successor was simply the next by number, and its speed was 20% | A server below 0.6 of the median speed is **slow** until it is above 0.75. It comes after the others for a shard, and is given no directory or stripe. Its load counts double, so the balancer takes even its only hot directory |
| Twice in that run, the deposed host took the shard straight back, because "its host no longer runs it". The store had told it of its successor, whose last heartbeat was seconds old | A heartbeat counts against its sender only if it shows that the sender knew of that term |
| It asked for its shard back as soon as it was heard again | A slow server leaves its shard with a faster host |

Among 10,000 cold clients a host lost touch with the others one by one, over 3 s, and came back to some meanwhile. So one that has lately said that it is overloaded keeps its shards 3 s longer, while anybody still hears it. A dead one is heard by nobody, and costs nothing more.
That would not have saved that host, which was then unheard by all for 2 s, since its tunnel was full.

| How to measure | |
|---|---|
| A thread's wait for a processor | It also sees busy neighbours, but an idle server has no such figure, and that is the one about to be given work. On one busy machine the servers would differ by chance. Not built |
| A loop that is timed | It costs what it measures. Not built |
| **The machine's stolen time** | Chosen. It is the same for all servers of one machine, so none of those is ever slow. It does not see a container's limit (K61) |

Our first mean counted slow servers among those that could share the load. All others were then above it for ever, and traded small directories. The balancer's test showed that.

## Cold lookups
**The 25,000 a second were one disk, and no regression.** In both runs the busy disk read 0.3 to 2.5 MB a second, which is 75 to 600 reads, and no more than the others. Its daemon's processors were idle, and nothing else used it. In the second run it had done 1,500 a second for six seconds, and then fell.
Every daemon has a 56th of the directories, and the load is a closed loop, so all calls in flight gather at the slowest: 56 times 450 is 25,000. We had guessed at a hot object, at the sweep, and at Ceph's compaction.

| Option | |
|---|---|
| Read a late page from a replica | That aborts a daemon of Ceph 16 whose copy has rotted ([H311](bugs/H311-read-aborts-a-daemon.md)) |
| Let old loads not count among the 256 in flight | It would spare the other 55 daemons' callers for some seconds. It cannot raise the rate of a closed loop. Not built |
| Give the daemons memory for the pages | `STORE_MEMORY_GIB` in `scripts/farm`. It was to stand in for disks that are fit for metadata. [At full size](where-the-time-goes.md#the-fill-and-other-loads-1) it gained nothing, and no disk was slow that time |

With no slow disk, **the shard's thread was the limit:** 90% busy at 12,000 to 14,000 a second, which is 70 µs each, where the target allows 60. The daemons' machines were a third busy.
Two fifths of it checked, decoded and unpacked the head, which needs nothing of the shard. The threads that already start such reads now do that too.

| 4 servers and 9 daemons, in turn | Requests a second |
|---|---|
| Before | 47,400; 42,300; 41,400 |
| After | 65,700; 56,400; 45,900, and 62,800 in a fourth run |

The thread then took 50 µs, and was 80% busy. The rest of its profile is flat.

## The pause of a move
**It still misses 50 ms.** On the small clusters, a move of an *idle* directory paused for 48 to 64 ms, which is two writes to the store and their notes. Among 2,000 clients the longest of a run was 186 to 1,083 ms, by what the hosts took.

| From; to, ms | Separate machines | 32 cores, of which the host took a quarter |
|---|--:|--:|
| The commit; the export is in the store | 20 to 43 | 4 to 14 |
| Then; the importer has applied the bundle | 35 to 55 | 22 to 32 |
| Then; the exporter hears that the import is in the store | 45 to 100 | 12 to 29 |

The importer serves from the moment that keepers have the import, so the last row overstates what clients wait. We left the measure as it is. The longest `fsync`, at 580 ms, is mostly the importer's thread working off what has queued.

In the middle row the importer's thread is full with the clients that have been told of the move, and it reads the bundle between those turns. We moved both ends of that connection to other threads (ebb60338, and reverted by the next commit). It showed no gain:

| The longest pause, ms, in turn | On the shard's thread | On other threads |
|---|---|---|
| Separate machines | 211; 1,058; 323 | 654; 528; 1,083 |
| 32 cores | 248; 181; 165 | 272; 199; 148 |

A profile of those 60 ms had no part above 2.3. So the pause needs the two waits for the store gone, and the holds and sessions sent ahead.
We did not let a bundle leave once keepers have the export. The importer could then reach the store first, and a store that is read without its keepers would have two owners of the region.

## Crowds at one server
With leases that lapse between bursts, `night --only assets` with 4,300 clients had a p99 of 86 ms on six servers, and its shard was 56% busy in the waves.

A writer among 10,000 readers waited 6.5 s (p50) on four servers before those leases and these rules, and one lost its shard. With both it waited 4.3 s on six, and none did. **The tunnel is the limit.** It is one thread, and was full at 300,000 to 400,000 segments a second, its own included.
It then dropped 10,000 a second, and clients that heard nothing made 3,000 new connections a second.

## An independent test of the steering
Somebody who had not written these rules tried to make them move things wrongly. The tests are models in which the load follows the verdict, and the measure follows the load. None ran on machines whose hosts steal.

| What it showed | The rule now |
|---|---|
| An idle machine has nothing stolen, and the gauge drew it towards 100%. So a slow server recovered as soon as it was relieved, got its load back, and turned slow again. In ten minutes that load moved 83 times | A second counts only if the machine wanted a quarter of a processor. The last speed stands for two idle minutes, and is then unknown. The load moves 9 times |
| For the same reason, of four servers that all get 40%, the busy one seemed slow beside the idle ones. Its directory went round them, 52 times | The same rule. An idle server says nothing, so it does not raise the median, and the directory stays |
| A slow server and one that had lately been overloaded both came last for a move, and of those the idlest was chosen and then refused. So after a wave, one idle slow server stopped all relief for up to half a minute | A slow server comes after those too |
| A server that turned slow still got the rest of a plan that had been made before | Those moves are dropped |

The first rule has two costs. A server that has recovered while it was idle waits over two minutes for work. And if one server alone is busy and truly slow, there is nobody to compare it with, so it keeps its load.

| Other ways to stop the first | |
|---|---|
| Go by the share that is stolen, however little is wanted | A host that is slow to wake an idle processor may count that as stolen. A healthy idle server could then look slow, and never get work again. Not built |
| Hold a server that relapses for twice as long each time | It does not stop the second. Not built |

We found nothing wrong with the order of successors. Servers that disagree about who is slow can both try for one shard, which the claim settles.
