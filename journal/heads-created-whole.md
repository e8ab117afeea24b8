# One request for a head, to read it and to create it

## The problem
A cold directory took two reads: its head and its anchor. A new one took three writes in turn: a blank head, the full one, and the anchor. With 16 at a time and 6 ms for a write, a shard wrote back 800 a second.
Twenty million directories in 1,000 s would be 60,000 writes a second, and 64 daemons with three replicas take about 42,000.

## Reading
Since [L19](bugs/L19-older-heads.md) the count of a head's writes is also in the state or in its birthplace, and that alone shows an older head. So a head that has had so many writes is now believed at once.
Any other is read again together with its anchor, and judged as before. That costs a missing head one more round trip.
A birthplace that an operator has made do with may have forgotten counts, so its word clears no head.

## Creating
| Option | Result |
|---|---|
| No anchors at all from level 15 | Deleting the anchor is how an operator makes do with an older head, and that procedure must go on working. Not built |
| No anchor for the first write | A head that goes back to that write, with its anchor gone, would look like the operator's choice. So such a head must be told from the others |
| **Created whole, with a count of zero** | Chosen, for a shard that is in a hurry or has over 1,024 dirty directories |

The blank head was there because "only if absent" can land after the directory has been removed. But the shard always has evidence of that death, which it needs to explain a missing head.
On the same evidence, a whole head now counts as empty. A missing anchor is normal for it, so to make do with one, an operator puts an empty object in the anchor's place.

## More at a time
Write-back has 128 slots, and 256 pages in flight as before. Its writes have their own lane to the store, so that cold lookups do not queue behind them.
Three smaller faults showed at this rate:

- In a hurry only directories with the average of dirty bytes were written. Beside one large parent, all its small children are below that. Now half of it suffices.
- Counts left the state at 4,096 a second, so it could grow without bound.
- Each finished write looked at 1,024 dirty directories again, which took a fifth of the shard's thread.

One shard then took 7,800 new directories a second, of one file each, with 87 µs of its thread for each and 194 ms for the longest call. That was before the last of those fixes,
with the store in memory, and on four cores of a busy machine that the clients shared.
After it, half a million went at 9,200 a second, with 80 µs and 184 ms. The thread alone would allow 12,500.

## A wrong guess
A count of zero says nothing, so we left it out of the state. But without a count a head needs its birthplace, and seed 710232 of the simulator with `--damage` got `EIO` in a sound directory whose parent was damaged. It is kept again.

## What is left
A whole head that lands after its directory's death stays in the store, as a blank one does.
