# H116. On a slow store, reads of whole blocks all timed out

## How it showed
A tester of the clients found it. Sixteen readers shared 1.5 MB/s from radosgw. After 25 s no read returned any more, though the link was busy all the time.

## Cause
The S3 library gives a request 30 s, with its body. Read-ahead kept 64 reads of 4 MiB under way, each of which then needed longer, and each began again from its first byte. Only the lane of uploads narrowed when it was slow.

## Fix
On S3 a read is now given up only when no byte has come for 30 s. The library has a setting for that. An upload still has 30 s in all, and its lane narrows.

librados does not say whether bytes are moving, and has one limit for all operations. It sends an operation again by itself whenever a daemon changes, so giving a read up gains nothing.
That limit is now ten minutes, and we cancel everything but listings and reads of blocks after 30 s ourselves. A full lane of 128 whole blocks needs 0.9 MB/s for that, where it needed 18. This half is reasoned, and has no test on a thin link.

## What failed before
We gave reads of 128 KiB or more a lane of their own, which narrowed in the same way. With that the sixteen readers got 192 MiB in 196 s.
But a tester of the stores then let 24 blocks never answer, as behind one frozen daemon. Each of their timeouts narrowed the lane, until they held all of it, and after 70 s reads of sound files hung too.
That fault is the more common one, so the lane was undone.

## Tests
The case `read_that_takes_longer_than_the_store_may_be_silent`. In `io/store/src/lanes.rs`, `reads_of_blocks_that_never_answer_leave_room_for_others` shows what the lane broke.

## Attack
With 24 blocks whose reads never answer, the lane that has since been undone narrowed until reads of sound files hung for over a minute, also on another keyless mount; with 10 blocks that took 250 s. The old release read them at once. After a whole outage of 75 s, and with 350 kB/s for each connection, reads were as quick as before.
