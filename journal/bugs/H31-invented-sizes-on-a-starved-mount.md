# H31. A starved mount is slow to take its invented sizes back

## How it showed
`reads_hang_after_an_outage` left 105 to 198 calls waiting 30 s after its last outage, when it shared four cores with 192 spinning processes and a round of `scripts/check-black-box`. It does so on 4a702828 too.

## Cause
One part is traced. A mount that finds that it has stood still for 150 ms drops the pages of all open files, and a starved one finds that again and again.
Each drop took a thread, which then waited for a fetch's page. So the pool ran out, and the fetches had no thread for their corrections of the size.

The rest is not. The log shows that the kernel ignored 200 corrections of a size. Probably each answer comes so late that a newer notice has voided it.

## Fix
Only one of those drops may wait for each file's fetches, and the others go around their pages (`Caches::recall_timeouts`). After 25 pauses during an outage, 80 threads wait for 40 files, where 1,039 did.

The rest is open. We also tried to wait longer for each correction that has not ended, to look at the inode ever more rarely, and to give up no look that is only slow.
With four clusters and twelve spinning processes on four cores, 193 calls were then left waiting, and 177 without any of this. So that was not kept.

## Cost
None that we know of.

## Tests
The case `starved_mount_runs_out_of_threads_during_an_outage`. The rest has none of its own.
