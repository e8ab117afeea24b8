# L205: an append overwrote synced records

## How it showed
An independent test of the data path, and a review of the design, kept logs with `O_APPEND` and `fsync` while another mount was paused. Every call succeeded, and eight logs lacked about thirty records.

## Cause
That of [W220](W220-empty-read-after-an-append.md): two places judged a flush's reply, and the old size stayed in the cache. The first fix made them agree in that instance.
They could still differ, and a buffered append travelled as a plain write, so the shard could not tell.

## Fix
- `cache/replies.rs` alone decides what is cached of a reply. Our own copy of what a change has ended goes, unless a fact of that reply has really been taken in its place.
- From wire 18, a flush of buffered writes says what size its writer took the file to have. If the file has another, the shard refuses it. The writes are then lost, and that is reported with `EIO`, but nothing that was synced is touched.

The size is noted at each write and not at the flush, since a wrong cache may have been put right by then. It is noted for every buffered write, since `lseek` to the end and `write` is an append too.
A truncate that overtakes kept writes drops the assumption, because they were rightly placed before it.

We did not set the cached size from `Outcome::Flushed`. That would be a second way to learn it, which is how the bug began.

## Cost
Up to eleven bytes in a flush. Servers of 0.2.0 make no such check.

## Tests
`traps::appends` in the simulator. With `AppendsFindTheEnd` off, both defences are gone, and a synced record is overwritten. With only the first off, the sync fails and every synced record is there.
The story first passed without the fix, because empty directories are never guessed.
