# P3507. The read-ahead of several streams pushed itself out of the cache

## How it showed
A tester of limits had programs on one mount each read a large file. Three fetched 1.7 times their bytes. With 128 a read of 1 MiB took up to 9.8 s, with no fault.

## Cause
Each handle fetched up to a quarter of the cache ahead, and nothing bounded the sum. A read also moves its bytes to the front of the cache, so what waits to be read is pushed out once the sum passes a half.
Reads below `.snapshot` had a second read-ahead of their own, with the same flaw.

## Fix
All streams that share a cache have one budget, which is what one had: a quarter of the cache, and at most 64 MiB. Each gets the part of it that it has of their recent reads. Snapshots use the same code.

| Not built | Why |
|---|---|
| Equal parts for the streams that are active | It needs a register and a timer to forget idle handles. And a quick stream still pushes out the part of a slow one |
| Pin what has been fetched and not read | An idle handle would keep its part for ever |

With parts by pace, all read-ahead is used after the same number of bytes, whoever reads them, and the only shared state is one counter.
A newcomer has a small window and so a low pace. It grows only because [files take turns on a link](../order-of-reads.md).

| Times their bytes, with the budget alone | Before | After |
|---|--:|--:|
| 3 streams of 240 MiB, with a pause after each MiB | 1.7 | Under 1.2 |
| 3 and 12 streams with a cache of 64 MiB | 1.4 and 1.6 | Under 1.2 |
| 12 of a snapshot | 1.7 | Under 1.2 |

Streams without pauses waste less, and not in every run, since a few race ahead and end before the others begin. [The times](../order-of-reads.md#the-times) are of all changes together.

## Tests
The cases in `reads/streams.py`, and `streams_share_one_budget_by_their_pace_and_one_alone_has_it_all`.
