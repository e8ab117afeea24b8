# Overload must make no work

## The problem, and how we knew
At full size a hot server lost its shard while it lived, and so did its successor ([H226](bugs/H226-full-server-taken-for-dead.md)).
The benchmark had hidden most of it: up to 1,000 library clients shared one dialer, and so one survey and one probe, where each mount has its own.
With a dialer for each, a night of 700 tasks a second on separate machines collapsed in 13 s. It had 190 takeovers with no fault, and every server took 2,100 new connections a second.

On one machine, 1,500 cold clients and a server with 30% of a core show it. Dials rose from 340 to 6,300 a second within 9 s. The shard's thread then had 5% of a core, and handshakes 22%.

A client cannot tell a slow server from a dead one or from a broken way. So it connected twice a second, shook hands for echoes, abandoned each dial after 1 s, and asked for news up to 20 times a second, with a new connection for one survey in 16.

All figures here are from four cores of a machine whose load was 100 to 550, with TLS, three keepers and a store in memory. Counts can be trusted. Times vary by a third, and most are single runs.

## Who can tell slow from broken
| Option | |
|---|---|
| No probes | Ends the collapse, and also the detection of lossy ways |
| Probe only if the kernel has unacknowledged bytes, or else after 4 to 8 s | The kernel knows nothing of large packets that are lost on the way *to* the client. Every healthy cluster would notice those later. Not built |
| Informants push takeovers, and clients do not ask | An informant that dies with the host is then noticed late. Not built |
| The slow server sends something on each waiting link | Thousands more packets from the machine that has none to spare, and nothing for those who are still dialling. Not built |
| **The server says that it is overloaded, and its peers pass that on** | Chosen. Nothing changes for a server that does not say so |

The word has two ages. For 350 ms it shows that the server lives, so no survey is needed. Passed on, that is at most 700 ms, and a takeover needs 800 ms of silence. For 3 s it is believed, since a starved server is late with it.
Only a server's own word is passed on, or servers would keep each other believing it.

A server says it only if a crowd has waited, since one slow caller is slow itself. And only if some caller has got in lately, or one that takes no connections (H9) would have an excuse.

## What each step gave
| Step | Before | After |
|---|---|---|
| The word, and clients and peers that heed it. 600 cold clients, and handshakes at 6% of a core or less, two runs each | 14,171 and 23,494 dials; a takeover in both | 673 and 851 dials; a takeover in one |
| **Handshakes on threads of their own.** That last takeover was for "cannot reach the store": the store heartbeat had waited behind the handshakes. At full size a buried server had also failed all of its own checks of others | | 400 clients: 414 to 422 dials, and no takeover in 20 runs |
| **An eighth of the copies, twice the patience with a mute link, and no expiry of a hold whose link waits unread.** 1,500 library clients at about five times the capacity, for 30 s | 35,000 requests served; 3 clients expired | 62,000; none |

The third was a second collapse behind the first ([H209](bugs/H209-overload.md)). Once a round of all links takes seconds, each link brings a copy of every request for each 2 s. Reads are answered again, so the round grows.
We did not measure its three parts apart.

These were not measured alone either:
- A survey asks a silent host last, and a probe first waits up to 100 ms for that survey.
- After a probe, the next waits four times as long. In the last run above, probes began once a round took 4 s, and took more than the shard had.
- A survey that nobody waits for passes to another server after 500 ms, and not 100.
- The 5 s for a handshake are counted in ten steps, each of which queues as the handshake does. With 4,096 under way, all could otherwise time out after their work was done. That is reasoning; we did not see it.

## What the tests of it found
**The word lapsed in the worst queues.** With a second busy loop on the greeters' core, 3 clients of 400 got a link in a minute. We take this for the cause: handshakes share their threads, so none ended for seconds, and only one that ended could show a crowd.
The server now also times an empty task on those threads. We did not repeat that run, because we changed the case: it had been timing the machine. It now starves the greeters for 3 s and nothing else.
It then counted 411 to 423 dials in 21 runs, with three clusters on four busy cores. With clients of wire 18 it counted about 3,400.

A cliff remains by arithmetic (H1702). A dial is given up after 9 s, and up to 4,096 handshakes share the threads, which is 2.2 CPU-seconds. So with under a quarter of a core for them, few would end in time.

**The patience did not follow the leases (H1630).** An independent test cut a mount from an overloaded server. With a write lease of 6 s it got `EIO` in two runs of two, and with 20 s a write took 18.8 s.
All those waits now follow from a fifth of the write lease, and unacknowledged bytes are borne for 4 s and not 8. The first of those runs then had no error, in one try.

The same test slowed a shard until a round took 4 to 8 s. An append with its sync then took 40 to 79 s, and a reader of that file once got `EIO` (P1631). That was not traced.

A frozen overloaded server cost a sync 2.2 s, and a dead writer's file came free after 20.2 s. One that took no new connections lost its shard after 10 s.

## Twice the capacity
`bench crowd`, with 2,000 cold clients and two cores for the server, measured for 8 s after 4. `scripts/bench-overload` runs the same series.

| Tasks offered a second | Requests served | Tasks finished | Dials in 8 s | Takeovers |
|---|--:|--:|--:|--:|
| 1,250 | 20,100 | 1,391 | 1,421 | 0 |
| 2,500 | 32,300 | 1,775 | 722 | 0 |
| 5,000 | 39,000; 39,100 | 1,365; 1,355 | 37; 44 | 0 |
| 5,000, with servers from before | 40,500; 36,800 | 1,087; 1,414 | 11,367; 13,545 | 0 |

**All of the best rate of requests remains, but only 77% of the best rate of finished tasks.** With a second core to spare for handshakes, the old servers did not collapse here. They only wasted it.
With 4,300 clients our two cores of clients were full, so those runs say little. They had no takeover, and their dials fell from 1,500 a second to 250 in 14 s. Up to 130 clients had no link after 18 s.

## Finishing old tasks first lost
Links are served in turn, so in an overload without end the work goes into tasks that are half done. Serving holders first cannot help: within a second every session holds a log.
We tried a head start for a link that asks again within 200 ms of an answer, for up to 64 visits ("Try letting a link in the middle of a run of requests go first").

| Head start, at 4,000 tasks a second | Finished a second | Dials in 8 s |
|---|--:|--:|
| None | 1,473; 1,796 | 106; 36 |
| 1 s | 1,893; 1,618 | 44; 91 |
| 4 s | 1,279; 1,945 | 456; 423 |

That is within the noise, and the others' renewals wait for the whole head start. It was reverted. A real gain needs renewals that pass the queue, and then a queue of whole clients.
A farm's machines have a fixed number of slots, which bounds what is half done.

## The balancer
Our first rule left alone each directory that had been hot for under 12 s. The balancer then picked shots apart round their hot directories: 9 moves where 4 will do, and two more of its tests failed.
So it looks at the whole cluster. A rise to 1.5 times the median of 21 s is a wave for 12 s, unless the cluster was at rest or moves have just made room. That has only met the pretend farm of its tests.

In the next night at full size, a server whose host took half of its processors had what everybody reads. Its thread was 40 to 70% busy, so the balancer was slow to relieve it, and then chose another slow one.
So a server that says that it is overloaded now counts as full, and for 30 s is the last to be given load. A directory that is all of a slow server's load still stays there.

## What it costs
A way that breaks while its server is overloaded is noticed later. A cut takes about 6 s and not 1, and lost large packets about 10 s. A write lease is 20 s.
A server that can make no connections keeps its shards for as long as it is overloaded. Clients of wire 18 hear nothing of all this, and probe as before.
