# H312: a block whose tail radosgw had lost held its readers for up to a minute

## How it showed
An independent test of the stores removed the second of the two RADOS objects in which radosgw keeps a whole block. `cat` got `EIO` after 30 to 60 s.

## Cause
radosgw begins its answer from the first piece, and then falls silent. We waited for 30 s of silence, and began again.

## Fix
If a block's body has not arrived within a second, its last byte is asked for beside it. Only the store's `NoSuchKey` for that ends the read. To give the first request up would starve reads on a thin link.

## Cost
One tiny request for each read of a block that takes over a second. A larger object that has lost a piece in its middle is not helped.

## Test
The case `block_whose_answer_begins_and_never_ends`, on a small S3 server that behaves so. The tester's case on radosgw passes too.
