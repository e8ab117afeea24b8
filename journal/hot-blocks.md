# Hot blocks, and keeping file data off the servers

## The problem
All clients ask the same gateway for a block, so that the caches add up. By a model of a full launch wave, its hottest block alone draws over 1 GB/s from that one. And with too few gateways, a run on many machines
sent up to 1 GB/s through the metadata servers, whose links carry the leases.

## Spreading a block
| Option | Why not, or why |
|---|---|
| Every block uses the first four gateways of its ranking | The caches hold a quarter as much, and the store is read four times |
| A gateway marks its answer, and the client remembers | Most clients read a block once |
| *Chosen:* beyond a limit the gateway answers `Hot`, and the client asks one at random | Only the excess pays, with one small round trip. It spreads over all gateways |

The first two were weighed on paper. The limit is 120 MiB a second for each block.

**A wrong turn.** At first it applied within each tenth of a second. Ten readers of one texture then made all three gateways fetch it, which a test caught. A block may now have 48 MiB before the limit applies.

## Keeping data off the servers
By our reading, a gateway that was silent for 80 ms was avoided until it answered a probe promptly, which one with a full link never does. If all were avoided, the servers came first.
Now a gateway that has been heard since its silence comes before any server. A request still goes by a server while every gateway is really silent, since a frozen one must be passed over.

## What is not measured
Tests show that every gateway serves a hot block, and which route is chosen. On one machine no link is full, so we have no figure for either gain.
