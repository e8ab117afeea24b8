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

## The exact conditions in release 0.2.0
- One mount can have 65,536 changes waiting for a silent mount. With more, its other changes can fail with `EFBIG` until those have ended.
- A server keeps about 320 waiting reads of one mount. If all of those wait for one slow writer, that mount's reads of a file that another
  mount is buffering wait too.
- A renewal or a revocation can have one window of data ahead of it: 4 MiB towards a server and 1 MiB from it, and one more message.
- After a truncate, punch or write that replaces more than about 8,000 extents, `st_blocks` may be too high until the shard has freed them.
  On 4966dc6 that took 14 s for 10 million extents.
- While a file is being freed, another such change to it waits if 14 of them already overlap there, or if its backlog has 1,024 entries.
  The newest of them is freed first, so a program that keeps rewriting a file waits only for what it wrote last. But if the 14th, or the 1,024th, itself
  replaces millions of extents, the wait lasts as long as their freeing and can pass the bound on calls (K64).
  Other files are not delayed, unless 1,024 of one shard's files
  have a backlog at once. Freeing stops at a damaged page of the file, and such a change then fails with `EIO` instead of waiting.
