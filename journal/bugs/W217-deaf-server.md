# W217: a server blamed its own deafness on a writer

## The problem
[A check from outside](../check-of-the-fast-path.md#w217-a-read-goes-back-after-an-outage) saw a read miss what a healthy mount had buffered. The logs show how.
One server had only the store, and a second was paused. That left two camps of one server each, and the lower id prevails, so the one that nobody could reach took every shard.
Its appends succeeded, so its service time ran, and after a read lease all writers were silent. Three seconds more, and they would all have expired and lost their writes.

Service time had meant "the store takes our appends", and was used as if it meant "clients can reach us". The simulator had this very fault, but counted it as a fault of every client, which excused the miss.

## The rule
A writer is silent only after a read lease in which the shard could have heard it. These begin that lease again:

| The server was | How the shard knows |
|---|---|
| Cut off | It has missed heartbeats with most servers, or they with it. If the store shows that the rest are dead, or there are none, it is enough that some client is heard in each ¾ *R* |
| Frozen or starved | Two steps were over *R* apart, or the failover monitor has had no round for 0.8 s |
| Too busy to take calls | A link took over 0.5 s from the kernel's queue to the shard |
| Too busy to read this link | The link has waited for a visit through two reviews. That counts as a word from its client |

Dials can also queue where the server sees nothing. In a saturated night, 2,000 writers of one process dialled an importer at once, and four reads missed their bytes.
So a writer that has yet to link is not silent until no other buffering writer has arrived for ¾ *R*.

A move or a resignation within that lease writes the excuse into the holds, so the wire is unchanged. In the history, a move followed the healing by 0.7 s.
While a server with peers hears neither most of them nor any client, its service time stands still, so no hold ages.

## Options
| Option | Why not |
|---|---|
| A minority takes no shard | The cluster could not outlive the death of most servers |
| Stop service time in every minority | A survivor would never end a dead client's holds. That clock also paces write-back, and the wait for a `CatchUp` |
| Count silence from when a reader first asked | It needs no word from the monitor. But the first reader of every dead writer's file would wait *R* in a healthy cluster, and a read that came before the cut would still miss |
| Go only by whether any client is heard | A reader on the server's side of the cut defeats it, and clients speak only twice in a lease |

## What it costs
Nothing while most servers are in touch. On a server that is alone and idle, the first reader of a dead writer's file waits *R*. In a minority with live servers beyond it, that reader waits until the hold expires.

The only server of a cluster cannot tell its own cut from the death of all its clients. It still expires them after *W*, as B7 demands, and they are told.

## Tests
`deafness.rs` among the simulator's stories fails with the rule switched off. The random runs no longer excuse any client when a server is cut off.
That first showed a flaw of the simulator: the links of a shard that stopped while it was cut off never broke, whereas a real dialer closes them at the news of a successor.
