# H116. On a slow store, reads of whole blocks all timed out

This is open.

## How it showed
A tester of the clients found it. Sixteen readers shared 1.5 MB/s from radosgw. After 25 s no read returned any more, though the link was busy all the time.

## Cause
The S3 library gives a request 30 s, with its body. Read-ahead kept 64 reads of 4 MiB under way, each of which then needed longer, and each began again from its first byte. Only the lane of uploads narrowed when it was slow.

## Fix
None. We gave reads of 128 KiB or more a lane of their own, which narrowed in the same way. With that the sixteen readers got 192 MiB in 196 s.
But a tester of the stores then let 24 blocks never answer, as behind one frozen daemon. Each of their timeouts narrowed the lane, until they held all of it, and after 70 s reads of sound files hung too.
That fault is the more common one, so the lane was undone. A fix is left to try: narrow only for a transfer that was moving bytes, which the lanes cannot see today.

## Tests
In `io/store/src/lanes.rs`, `so_do_reads_of_whole_blocks` is expected to fail. `reads_of_blocks_that_never_answer_leave_room_for_others` shows what the lane broke.

## Attack
With 24 blocks whose reads never answer, the lane that has since been undone narrowed until reads of sound files hung for over a minute, also on another keyless mount; with 10 blocks that took 250 s. The old release read them at once. After a whole outage of 75 s, and with 350 kB/s for each connection, reads were as quick as before.
