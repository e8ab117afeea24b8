# K64. Calls wait behind many others, or behind the freeing of a large cut

This is open.

## How it showed
We found it by reading. Our documents had it as a limit, and two stories show it. While 500 reads of one client wait for a writer whose blocks are late, its `stat` of a healthy writer's file passes the bound. With 200 it does not.
And once fourteen cuts of a file overlap, the next punch waits until the last of them has been freed, however large that is.

## Cause
A shard keeps only so many waiting requests of one link (`sessions/window.rs`), and a file has only so many layers for its cuts (`state/backlog.rs`).

## Fix
None has been tried. Each wait ends.

## Tests
`reads_that_wait_for_a_slow_writer_keep_no_other_read_out` in the simulator's `fairness.rs` and `a_punch_does_not_wait_for_the_freeing_of_a_large_cut` in the shard's `budget.rs` are expected to fail.
The second runs under small limits, which free about 130 extents in a second. So it shows that the wait grows with the cut, and not how long it is on a real server.
[The other limits](../../docs/limits.md#many-calls-at-once) have no test.
