# The order of reads

## The problem
A link was one queue. With a gateway's link capped at 120 MB/s, a tile of 16 KiB took 1.3 ms alone, and 137 ms at p50 and 557 at worst beside one stream on its mount. It waited in four places.

| Where | Behind how much | Now |
|---|---|---|
| The link's window, in the client | 32 MiB of read-ahead that had no room | Each lane has a window: awaited reads, read-ahead with guesses, and uploads |
| The gateway's line for memory | Its link's earlier reads | Each lane has a line, and the other two leave an eighth of the memory |
| The gateway's answers | Up to 32 MiB, in bodies of 4 MiB | Frames of 256 KiB, and awaited ones go first |
| The gateway's socket | Up to 4 MiB | `TCP_NOTSENT_LOWAT` of 128 KiB |

## A reader that catches up with its read-ahead
Whenever the link is the limit, every stream waits for its own read-ahead. And the kernel's read-ahead reaches the client library as 8 MiB of reads that look awaited.

| Option | Verdict |
|---|---|
| A message that promotes a fetch once somebody waits for it | Not built. Each stream would have 8 MiB promoted at all times, and a tile would wait behind those |
| A second connection for read-ahead | Not built. It doubles a gateway's seats, and leaves a short stream behind a long one |
| *Chosen:* the first 4 MiB of a run count as awaited, read-ahead included, and the rest never does. Files take turns in each lane | A stream's fetches are in the order in which it needs them, so all that it can ask for is its share. No message is needed |

Files take turns both in the client's window and in the gateway's frames. With only the second, a new stream would wait for 32 MiB at each step, and [its window](bugs/P3507-streams-that-push-each-other-out.md) would hardly grow.
Read-ahead gets one frame after eight have passed it, so a stream is never stopped.

## What we had not foreseen
The first build carried 176 MB/s through a link of 120. The router takes a request that is overtaken by half a second for a sign that its gateway has lost a daemon of the store. So it sent the stream by a server.
Read-ahead now counts as overtaken only after its link has had time to carry 128 MB. On a link of 120 MB/s, a stream at a gateway that really has lost a daemon thus turns away after 1.1 s and not 0.5.

## The times
`473f4427` and this change ran in turn on an idle machine with 32 cores, with TLS and two gateways: `MIB=2048 journal/scripts/streams`, and a cold night of 12 s through four mounts on a directory.
The second build also has [parts of blocks](parts-of-blocks.md) without their pace, the budget for streams, and [declined guesses](kernel-read-ahead.md), which have since gone.

| | Before | After |
|---|---|---|
| One stream of 2 GiB, s | 3.41, 2.48, 2.30 | 2.01, 2.50, 2.21 |
| The same, mapped | 3.26, 2.20, 2.15 | 2.07, 2.52, 2.06 |
| Three streams, 4 GiB in all | 4.85, 3.56, 3.17 | 3.57, 3.97, 3.58 |
| Twenty | 3.84, 5.22, 4.41 | 4.25, 3.81, 3.72 |
| Times their bytes | 1.02, 1.51, 1.48 | 1.01, 1.01, 1.01 |
| Links of 120 MB/s. A tile alone, p50 in ms | 1.1, 1.6, 1.1 | 1.6, 1.7, 1.4 |
| **Beside a stream on its mount:** p50; longest | 50, 63, 62; 274, 347, 347 | **6.7, 6.3, 6.7; 24, 18, 20** |
| Beside one on another mount | 6.6, 7.3, 7.0; 29, 27, 27 | 6.9, 7.1, 7.0; 28, 34, 41 |
| The cold night: p50; p99, ms | 97, 124, 109; 222, 253, 253 | 131, 100, 113; 222, 241, 250 |

Only the tile beside a stream and the bytes of twenty differ by more than the runs do. With one gateway on a busy machine, the budget alone left that tile at 136 ms, so its gain is the order's.

`a179160b`, which also has the pace and the spreading of reads, then ran in the same way. The host held up its last run.

| | `473f4427` | `a179160b` |
|---|---|---|
| One stream; mapped, s | 3.56, 2.29, 2.39; 3.30, 2.00, 2.13 | 2.13, 2.38, 2.36; 2.17, 2.22, 2.09 |
| Three; twenty | 5.09, 3.20, 3.48; 4.57, 5.77, 3.04 | 3.76, 3.66, 4.08; 4.01, 3.49, 3.71 |
| A tile beside a stream, p50 in ms | 65, 55, 61 | 6.8, 6.7, 6.3 |
| The cold night: p50; p99, ms | 105, 93, 113; 232, 200, 205 | 115, 117, 172; 249, 261, 705 |
| `mounts-in-a-crowd 120 14`: MB sent | 2,136, 2,153, 2,153 | 1,031, 1,014, 1,028 |
| Its p50; p99 | 3,834, 3,883, 3,785; 10,289, 9,568, 9,830 | 272, 285, 301; 852, 872, 836 |

**Three streams may be up to a tenth slower,** and the cold night looked so too. So one build ran seven times in turn with and without [its switches](scripts/order-switches.patch), which leave only the budget.
The night's p50 was 100 ms with the order (96 to 113) and 107 without (91 to 110), so the order does not slow it. Three streams of 1 GiB took 2.91 s (2.50 to 3.25) and 2.70 (2.29 to 3.58).

## Each part by itself
A tile beside a stream, with one gateway of 120 MB/s, in one run each on a busy machine.

| | All | No lanes | No frames | No bound on unsent bytes | None |
|---|--:|--:|--:|--:|--:|
| p50; longest, ms | 6.9; 17 | 13; 41 | 29; 40 | 31; 53 | 136; 558 |

## What is left
- **A tile still waits 4 to 5 ms for each link that streams from its gateway.** Beside eight mounts' streams it took 32 ms, and 33 before. That queue is the kernel's, below all sockets, and our cap keeps it in order of arrival, as a switch does.
  A fair queue on the gateway's card should end it, but this kernel has none to try. The gateway could also hold read-ahead back by its pace. We did not build that, since late echoes of starved clients would then halve every stream.
- **The gateway's store has one line for all reads of blocks,** 32 to 128 wide. We have not measured a store that is slow enough to fill it.
- A gateway of wire 20 has one lane for reads, as before.
