# W621, W622: followers of a log read zeros from an old end

## How it showed
An independent test of the clients found both, on busy cores and with no fault. `read`, `sendfile` and io_uring gave zeros from an earlier end of the file to the end of that page.
That happened on the writer's own mount (W621), and on another while a process there changed the file's mode (W622).

## Cause
The rule is that the kernel's size is not raised while a page is padded at an older end, or may yet be. Four paths broke it.

- A write was in the client's buffer before it had dropped the old last page. It changes no data version, so another thread took the pages for current, and showed the new size.
- A notice raised the size to the newest that anybody had found, whose finder might not have dropped the page yet. So did the answer to a `chmod`.
- A catch-up waited only 50 ms for a `chmod` to take its answer in, and then went ahead. When that thread ran, Linux zeroed the page from the answer's size.
- A fetch of a file in doubt did not wait for it at all.

## Fix
Pages count as stale for any greater size while a write of ours goes past them. A notice goes no further than its own caller's size, and a `chmod` prepares for the size that its answer will have.
`show_ahead_of_late_answer` is deleted. It dated from before [the gate](../read-gate.md), at which reads now wait for the catch-up. The fetch waits too.

The four were found by reading, and mended in two steps. We did not count how often each had struck.

## Cost
A starved `chmod` can hold another mount's sync up for a read lease. If it is starved for longer, a mapping on its mount gets `SIGBUS` beyond the old size until it runs, as in [W214](W214-mapping-beyond-an-old-size.md).

## Tests
The cases in `sizes/padding.py`. Both failed before.

W622's case passed 20 times after that fix, and then failed twice in 20 beside 40 other clusters. [The fifth path](#the-fifth-path-shown) was still open.

## A fifth path
A `stat` waited for a `chmod` that had had its answer, but recorded its own greater size only afterwards. So the next `chmod` could be answered with the older size, and take that in after the notice had raised it.
Linux then zeroes the page from there. We tried having `before_telling` record the size first, as a catch-up does, in a build whose attributes had no timeout.

A patched build counted the notices that raised the size ahead of such an answer: four in four runs of the case without this change, and none in four with it.
No reader met zeros in those runs, nor in 16 runs of the earlier code on crowded cores. So we cannot say that this path caused the two failures, and no test fails without the change. It was not kept.

By our reading one gap is left. A size that is found between a `chmod`'s last preparation and its answer goes into that answer, perhaps before the padded page is dropped.

## The fifth path, shown
Nine runs of other loads on release 0.2.1 met no zeros, although their readers left spliced pages in pipes, their `chmod`s were starved and their mounts were paused at random. The path needs a size that only a `stat` has found while the file is still trusted.
So `starved_chmod_puts_zeros_over_an_append_that_a_stat_has_found` freezes the appender between its commit and its announcement, holds the mount's notices back, and keeps the `chmod` from its core with a real-time thread.
Thirty-two busy loops were not enough, since Linux lets a thread that wakes go first.

`before_telling` now records its size before anything else. The gap that was left is closed too: `before_setting` fixes a change's size under the lock under which it finds nothing newer. A `link` had only prepared for its own size, and uses the same.
The answer to `CREATE` still takes the newest size as it is sent. We cannot prove that the two old failures took this path.
