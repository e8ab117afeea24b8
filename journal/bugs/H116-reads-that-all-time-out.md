# H116. On a slow store, reads of whole blocks all timed out

## How it showed
A tester of the clients found it. Sixteen readers shared 1.5 MB/s from radosgw. After 25 s no read returned any more, though the link was busy all the time.

## Cause
The S3 library gives a request 30 s, with its body. Read-ahead kept 64 reads of 4 MiB under way, each of which then needed longer, and each began again from its first byte. Only the lane of uploads narrowed when it was slow.

## Fix
Reads of 128 KiB or more have a lane of their own, which narrows in the same way, on RADOS too (`io/store/src/lanes.rs`). On S3 a slow transfer also gives up its place before it is tried again.
With that the sixteen readers got 192 MiB in 196 s, and the link carried 279 MiB.

## Cost
The first 30 s of such an overload are still wasted, and a read that is tried again waits behind the read-ahead of others. A store can have twice as many reads of blocks under way as before.

## Tests
`so_do_reads_of_whole_blocks` in `io/store/src/lanes.rs`.
