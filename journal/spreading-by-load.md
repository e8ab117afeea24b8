# Spreading reads by load, and pacing whole blocks

## The problem
A block went to one gateway whatever its speed, and on the farm speeds differ by two or more and change within seconds. [A hot block](hot-blocks.md) cost a round trip for every read beyond its limit, and was then fetched by all 48 gateways.
With [parts of blocks](parts-of-blocks.md) a client makes up to 16 small reads of one block, and each would have paid that. No client can learn the loads by itself, since it uses each link only now and then.

Most of this was found in a model (`nodes/gateway/tests/wave`) that runs the real router, gauge and pace. Each gateway is one queue, and tasks read what those of the night read. **Figures marked "model" are the p50 and p99 of a task's reads in a wave, in ms.**
The model changed as the farm taught us, so they compare only within one table. It has no packets, no losses and no limit on a client.

## Spreading
Every part comes with a **hint**: the gateway's mean queue over 300 ms, and among how many gateways the block should be spread.

- A block has two gateways. A client leaves for the second with a chance that grows with the ratio of their queues: half at two, and all at four. The draw is fixed for each client and block, so a client stays where it is.
- A block is hot at 48 MiB in about a second. It then has four equal gateways, and one more for each further 32 MiB. A client remembers that for 30 s, so it does not go back to the first in its next task.
- A small read is always served, and its hint steers the next. Only a read of 64 KiB or more is sent on, and only once.
- Uploads choose in the same way, by what reads have heard. Overdrafts do not, since [they must all meet](busy-gateways.md#overdrafts).

| Model: 48 gateways of 120 to 380 MB/s, 4,300 clients, two seeds | p50 | p99 | Fetches of a block: mean; most |
|---|---|---|---|
| As before: any gateway beyond 120 MiB/s | 4,099; 3,286 | 9,053; 14,825 | 2.1; 48 |
| Hot blocks on eight, and no second gateway for the rest | 748; 429 | 3,780; 1,353 | 2.6; 8 |
| A second gateway, and no more for hot blocks | 526; 492 | 1,863; 1,472 | 1.9; 2 |
| Both, with four | 369; 366 | 608; 596 | 2.4; 4 |
| Both, with eight | 356; 360 | 602; 621 | 3.2; 8 |

| Also tried in the model ([the first of these](scripts/spreading-first-model.patch)) | |
|---|---|
| A fixed number for hot blocks | It suits the night, but 3,500 readers of one whole block of 4 MiB need all 48. With no detour at all they waited 20 s |
| One more gateway for each 128 MB, or 48 | Those readers' p99 was 1.8 to 2.9 s, or 1.4 to 2.0, because the first ones pile up. With 32 it is 1.3 to 1.6. **The old rule had 1.0 to 1.2,** since it spreads over all at once |
| A request says among how many it chose, so that each gateway can work out the whole demand | No faster, and 13 fetches for 5 |
| A refusal of the rest of a block counts as a queue of one round trip, so that the client moves to a gateway with room | 5% better with three gateways, and 5% worse at p99 with 48. Left out |
| Remembering a queue for 0.1, 1 or 3 s, or taking an unknown one for the mean | No difference. The first read's hint does the work |
| The hint alone in place of the rest of a hot block, until the client has spread | 10 to 60% worse |
| A third gateway for every block | 10 to 20% better with 48, but worse with three, and 3.5 fetches for 2.9 |
| Gossip of loads among gateways, or carried by clients | Not built. It would help only each first read |

At first only the needed bytes counted as heat. Once mappings came whole, a job's most popular cache could then draw a gigabyte from one gateway and hardly count as hot. With a dearer request, counting all took the model from 957; 2,037 and 792; 2,205 to 754; 1,862 and 651; 1,954.
That was with three gateways at the least. Four give 550; 1,356 and 674; 1,891, or about 550; 1,400 if a request counts as 48 KiB. We took four, since the store has room for it.
The test had allowed 6 of 16 gateways to fetch the hottest block, and with that one more it allows 7.

**On real machines** the store was read 12 to 14 kB for a task in a wave at full size, against 56 to 63. Of two gateways, the one whose host took much of its time sent a third of the other's bytes.
With three gateways in `slice`, steering gains nothing by itself (below), because the pace already gives a slow one less. We have no run at full size with the pace and without steering.

## The pace
The model showed at once that a threshold on the measured queue oscillates. With three gateways it gave 975; 1,920, where one that knew its true queue had 170; 410. So the gateway predicts its queue from what it sends and a rate, and echoes only steer that rate: 200; 470.
Three wrong guesses followed.

1. **That a late echo means a full gateway.** On a busy machine the first pace sank to its floor of 5 MB/s, and tasks waited twice as long as with the threshold. We raised the floor to half of the best half second. At full size that was not enough: every round trip there takes 2.7 to 4.5 ms against an idle 1, and gateways that were half idle refused blocks even between waves.
   The delay that remains at the floor is now learnt as noise, up to six idle round trips, and is forgotten in 30 s.
2. **That a link may be nearly full.** Where a round trip takes 0.15 ms, one whole block ahead costs more than all the round trips that it saves. So for 5 s after a long queue, the rate is at most the best times the idle round trip over 0.4 ms. On the farm that is no limit.
3. **That bodies are small or large.** Those of 64 to 256 KiB asked for no echo, so a gateway that sent only such saw no queue. A test of the shares found that.

| Model, with unsteady round trips like the farm's | Three gateways of 400 MB/s | Free links | Eight uneven ones |
|---|---|---|---|
| Never refuse | 563; 1,230 | 87; 240 | 966; 2,351 |
| No noise is learnt | 367; 778 | 250; 575 | 423; 781 |
| None, and a target of two idle round trips for a half | 256; 560 | 106; 285 | 322; 685 |
| **Noise is learnt** | 227; 471 | 113; 291 | 288; 587 |

With a steady round trip of 3.5 ms, learning noise costs a fifth (236; 483 for 194; 401), and the larger target half. Echoes every 4 ms in place of 1 cost up to a half on such unsteady paths, and three times on the steady one. They come every 2 ms on long paths, and a queue is taken to stand for 5 ms after each.

`scripts/slice` on a machine of its own, two nights at a time, with [switches](scripts/pace-switches.patch). These builds had neither bids nor noise.

| Links of 380, 380 and 190 MB/s | p50, ms | p99, ms | MB a task |
|---|---|---|--:|
| The threshold, with no steering | 106*, 55, 64 | 496*, 344, 344 | 5.7 |
| The pace and steering | 104*, 55, 56 | 336*, 245, 212 | 5.6 |
| And a ceiling of about 0.6 of the best for a minute | 64, 60, 80* | 133, 133, 194* | 4.2 |
| That without steering | 62, 54, 69* | 119, 122, 172* | 4.6 |
| A ceiling of about 0.3 for a minute | 64, 57, 61 | 128, 109, 122 | 4.1 |
| One of 0.6 for 3 s | 53, 49, 50 | 135, 121, 130 | 5.1 |
| Free links | 43, 46, 42 | 81, 87, 77 | 5.7 |

\* The host took 17 s or more of processor time.

We took the lower ceiling with the short memory. Then, with all of it and the other changes to reads (53dc58f7), in turn, again two nights at a time and with no added round trip:

| | p50, ms | p99, ms | GB that the third gateway sent; the others |
|---|---|---|---|
| `48cf456b`, free links | 87, 47, 40 | 270, 156, 80 | |
| `48cf456b`, 380, 380 and 190 | 171, 90, 89 | 946, 1,212, 827 | 5.5 to 5.8; 5.6 to 6.7 |
| Now, 380 | 53, 48, 53 | 120, 102, 114 | |
| Now, 380, 380 and 190 | 60, 54, 62 | 135, 155, 155 | 4.3 to 4.5; 4.9 to 5.7 |

The host took 9 to 27 s in each. The aim was one and a half times the p99 with free links. By these medians both meet it, but that median is a noisy one: against the 80 of quiet runs, **380 meets it and the slow link does not.**
The bytes are of the whole night, for most of which no link is full. We did not count the shares in the waves alone; only the model shows them at a half.

## Hedges and the servers
In three nights at full size, the servers carried no read and no upload: a gateway that is only slow still comes before them. We did not count hedges or probes there. By our reading, a wave sends neither unless a gateway is silent for 160 ms, and its heartbeats come every 20.

## What is left
- Whole reads of a block that each client reads once are spread evenly, and not by speed, since no client has heard of the gateways yet. A second detour would cure that, but its answer waits in the same queue.
- Packs are not steered.
- A false hint costs only time. It can send a client to another gateway, and never to a server.
