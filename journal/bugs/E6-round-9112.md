# The round with seed 9112 failed in three ways

## How it showed
`directory-combined-2` condemned seven calls that gave `EIO` and three that were late. Run again on 81cde822, it condemned ten and nine of the same kinds, and also 183 reads that disagreed on the order of two changes.

## Cause
- **The errors.** While the store refuses the log, a mount that gets no early answers [is still shown](../../docs/semantics.md#with---witnesses-on) the times that one has given a directory, since no path through it could be walked otherwise.
  Every server then died. The mount had seen a lost change, and reported it as promised: by the next `fsync` of each open file, however late that comes. The judge held that such a mount can have nothing to report.
- **The late calls** are [H25](H25-read-waits-as-a-write.md), and not H56. The killed mount had both files open for a write that must fail, and was reading them, so it had borrowed the right to buffer.
  Each call ended with its write lease. The judge did not count that kind of descriptor.
- **The reads** were all of the library that cheats. Its `Host` wraps the real one, and did not pass on that the file system has witnesses. So its syncs succeeded without waiting for its early answers, and the judge took those for stored.
  The benchmarks' ailing clients had the same gap. No mount has it.

## Fix
- Such a mount may report a loss, once for each descriptor, if three servers died while the log was refused. None of its answers may be undone, and it may not expire for that.
- The late calls are counted under H25.
- `Host::has_witnesses` has no default any more.

## What is left
That such a mount has anything to report is a bug, [W71](W71-early-times-of-a-directory.md), and the judge counts those errors under its name.

## Tests
`such_a_client_reports_the_loss_of_a_directorys_times_only_if_it_was_shown_them` in the simulator's `refusals.rs` shows what the client does.
The judge's rules have `a_mount_without_early_answers_reports_a_loss_once_and_only_if_the_log_was_refused` and `a_write_waits_for_a_dead_mount_that_has_written_nothing_only_if_its_reads_could_borrow`.
