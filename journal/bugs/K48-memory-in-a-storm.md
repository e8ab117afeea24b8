# K48: a server's memory grew in a storm of moves

## How it showed
We ran `journal/scripts/long-storm` with 1,200 clients that rest for a second, 240 or 360 moves a minute and `--cache 16MiB`, on three busy cores. Four servers went from 0.5 GB to 2.0 in 25 minutes, and were still growing.

## Cause
It is no leak. A build that counted its allocations had 16 to 29 MB in use in each server from the fourth minute to the thirteenth, while 400 to 520 were resident. Two thirds of the resident pages held only zeros.
A server on a directory store comes to have 130 to 230 threads. The allocator sets room aside for each, and huge pages made all of that resident. `--memory` allows 96 MiB for the program and its threads.

Reading found a slow leak too. Each takeover gave every session another hour, and every move spreads the sessions. So with a takeover in each hour none was ever forgotten, until new sessions' changes waited for good.

## Fix
Servers have no huge pages. Sessions keep the ages that they had in the checkpoint, and in a move that a successor finishes.

| MB resident in the four servers, after seconds | 60 | 180 | 300 | 430 | 520 |
|---|---|---|---|---|---|
| With huge pages | 506 | 1,384 | 1,646 | 1,709 | 1,779 |
| Without | 190 | 436 | 590 | 590 | 723 |

That is one run of each, of debug builds, and other tests shared the cores in the last minutes of the second.

## What is left
In a release build with 300 moves a minute, the four had 590 MB after four minutes, and 612 after nine and a half, while their caches grew by 23. So it stops, but above what is allowed for. Fewer threads, or one pool of buffers for them, are left to try. We did not repeat the outage of the store.

## Cost
Huge pages had given [a saturated shard](../night-speed.md#one-servers-rate-which-stays-a-miss) over a quarter more lookups a second, and a little more in creates.

## Tests
`a_server_has_no_huge_pages` in `--test floods`, and `sessions_are_forgotten_after_their_hour_however_often_shards_are_taken_over` in the shard's `forgeries.rs`.
