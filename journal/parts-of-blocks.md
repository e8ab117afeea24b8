# Parts of blocks: sending what is asked for

## The problem
At full size [reads were 63% of a task's wait](where-the-time-goes.md#the-fourth-table), and the fullest gateways were at their links' limit. A task asks for 1.6 MB, in tiles of 16 KiB and pages of 4, and was sent 5 to 7.
A block of up to 1 MiB was always fetched whole, and [we had thought](guesses-in-a-crowd.md) that 64 KiB was the least that could be checked. That was wrong: the hash is plain BLAKE3, whose tree goes down to one KiB.

Neither extreme is right. With a round trip of 3.5 ms, a mapped file's 16 pages take 56 ms one by one, and 8 as one block. But 3,500 tasks a second want more whole blocks than the links carry, and then every read waits in a queue.

## What was built
1. **Proofs of any aligned KiB** (`protocol/src/block/part.rs`). The gateway hashes what it leaves out of a stripe, which is at most 64 KiB at each end of a part, and sends those hashes. Whole stripes are proven by just what the store has, so there is one checker. Nothing that is stored changes.
2. **One request with two ranges.** A read *needs* some KiB and *wants* the rest of its block. The gateway chooses. It fetches all that is wanted from the store either way, so the 15 small reads that follow cost the store nothing.
3. **The gateway measures its own queue** by echoes (`nodes/gateway/src/queue.rs`), and [paces what is not needed](spreading-by-load.md).
4. **The client judges its own link** (`nodes/client/src/real/prices.rs`). It wants no more than it needs if that would take longer than the round trips that it saves and over 10 ms, by the best of its last four rates.

## The options
| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who decides? | The gateway | The client, by its own waits. On the farm each link is used every few seconds, so a client's news is always old, and a cold one has none. And in a first-come queue a small read waits as long as a whole block, so each client would rightly prefer the block until the farm collapses |
| How many requests? | One | One for the need and one for the rest. It doubles the packets just when the rest is refused |
| How is the queue seen? | An echo from the client, when 256 KiB of the body or all of it has come | `TCP_INFO`. Each socket's estimate is as old as its last use, it ends at a relay, and it misses a gateway that waits for a processor. An echo of the header alone would pass a fair queue |
| Whose fault is a late echo? | The gateway's only if eight different links in a row are late | A mean, which a few starved or distant clients would decide. With eight, a handful of mounts never count as a crowd |
| After a refusal? | The client asks again with its next read, and bids less (see below) | Wanting nothing more of that block for 250 ms, which was built first. One unlucky moment then cost a mapping 15 round trips |
| A block of which scraps are cached? | It is fetched over them, in one request | One request for each gap |
| Readers that waited for a block which was then refused? | Each asks for just its own bytes | Wanting the block again, which could cost the sixteenth reader sixteen round trips |
| Stripes of 16 KiB | | They change what is stored, and still send four times a page |

A client with a cache on disk needs whole stripes, since the disk keeps them as the store does. So does one that reads the store itself, which can prove nothing finer.

## A threshold is not enough
The first rule sent what was wanted while the measured queue was under one and a half round trips, or 1 ms. It was right about when there is a queue, and too late. An echo tells of one 15 ms after it began, and meanwhile every waiting task has been granted a block.

`scripts/slice`, one run each on a busy machine, with [a patch that counts](scripts/count-parts.patch):

| | p50; p99, ms | GB sent |
|---|---|--:|
| `48cf456b`, free links | 32; 80 | 18.0 |
| The threshold, 380 MB/s | 58; 166 | 18.2 |
| The threshold, and one link of 190 | 139; 1,311, and 176; 791 | 17.0; 17.4 |

In a wave the slow gateway refused half of the bytes that were wanted, and its link stayed full all the same. The queue that a request found was 3 to 9 ms on average, and a task now met it up to 60 times where it had met it 10 times.
What is not needed was four to six times what is. So fewer bytes in all are not the point: an idle link should carry whole blocks. The point is a link that stays short of full.

## Not all blocks are worth the same
On real machines, with two gateways for the load of four, a build that never sent more than was needed cut a task's bytes from 4.0 MB to 1.35, and raised its requests from 20 to 85. The gateways' processor time hardly fell: **a request costs 85 µs there, which is what 27 kB cost.**
So the rest of a mapped file, which saves 15 requests, is cheap, and the rest of a texture, which saves 3, is dear. The first pace treated them alike.

A client now learns how many reads of a block follow a miss, for each length of read (`nodes/client/src/blocks/visits.rs`). It bid a queue of one round trip for every six that it expects to save, and [since the run at full size](spreading-by-load.md#the-pace) bids all of them. Learning by directory lost on paper, since a wave's shot is new to every client.

## What a request costs a gateway
At full size a gateway's machine was three quarters busy both with 270 MB/s in 1,500 reads a second, and with 115 MB/s in 4,900. A fifth of the process's time was wake-ups.

- A link's loops share one task and pass work by channels, so the task woke itself twice for each read. Tokio takes that for a yield, and wakes another thread each time. `nodes/gateway/src/one_turn.rs` polls it again instead.
- rustls encrypts 64 KiB before it writes, which is a little more than one large packet. A link for blocks now encrypts a whole frame first.

The two came together. The first can only have saved switches, and the second only writes and packets. Three gateways in `scripts/slice` with free links and a night of 20 s, two runs each in turn on a busy machine:

| | Switches of context | Writes | Packets on loopback | CPU, s |
|---|--:|--:|--:|--:|
| Before | 122,000; 129,000 | 254,000; 262,000 | 384,000; 401,000 | 19.7; 18.4 |
| After | 91,000; 91,000 | 122,000; 134,000 | 280,000; 280,000 | 16.4; 16.7 |

## Mistakes
- The checker at first ignored bytes after a proof. The bytes that it gave were true, but a gateway could have pinned 4 MiB of a client's memory with each KiB. A test that offered one part's proof for another found it.
- The first tests hung for ten minutes on a lock that one assertion took twice.

## Tests
`protocol/src/block/part.rs` proves parts at the edges of grains, stripes and blocks, and alters every byte of three proofs. `testing/cluster/tests/library/parts.rs` reads through gateways that refuse at random, or lie in nine ways, with caches that are tiny, large and on disk.
Each of those five tests failed when we took out the check of the hash, the fetching of single KiB, the second request after a refusal, or the fetching over scraps.
