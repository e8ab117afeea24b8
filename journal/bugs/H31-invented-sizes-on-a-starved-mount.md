# H31. A starved mount is slow to take its invented sizes back

## How it showed
One of our cases found it, on an overloaded machine. `reads_hang_after_an_outage` left 105 to 198 calls waiting 30 s after its last outage, when it shared four cores with 192 spinning processes and a round of `scripts/check-black-box`. It does so on 4a702828 too.

## Cause
One part is traced. A mount that finds that it has stood still for 150 ms drops the pages of all open files, and a starved one finds that again and again.
Each drop took a thread, which then waited for a fetch's page. So the pool ran out, and the fetches had no thread for their corrections of the size.

The other is a pile-up. A fetch gave up its look at the kernel's size after a second at most, and began another, which queued behind the first. Once looks took over a second, none was ever accepted.
A fetch also began a new correction after each look, though the last had not been answered, and failed at the 200th.

## Fix
Only one of those drops may wait for each file's fetches, and the others go around their pages (`Caches::recall_timeouts`). After 25 pauses during an outage, 80 threads wait for 40 files, where 1,039 did.

A look by file handle waits for no page, so it is now never given up. A fetch begins a new correction only if its last has ended, or may be waiting for its pages.
With 200 files, and the mount on one core beside 32 spinning processes, all 400 calls returned after 6 or 7 s, in two runs. Before, 147 were left after 15 s. Beside 8, it took 5 s and had taken 7.
An earlier try at much the same gained nothing with four clusters on four cores. Nor did this one, on a mount that was stopped for nine tenths of the time.

## Cost
None that we know of.

## Tests
The cases `starved_mount_runs_out_of_threads_during_an_outage` and `reads_never_end_if_each_look_at_the_size_is_slow`. `starved_mount_is_slow_to_take_its_invented_sizes_back` is expected to fail.

## Verdict
The wait without end is fixed. A starved mount is still slow, since each file takes about six looks, each with a thread and two or three requests. Left to try: cheaper looks.

## Since the gate on reads
There is no size to take back. A read that has waited at [the gate](../read-gate.md) costs the kernel's `OPEN` and `RELEASE`, one question to the shard, and its fetch.
The old case gave a mount a sixty-fifth of one core and 4 s, which is 60 ms for 200 reads, and it still failed: 152 were left. It stays as an expected failure, `starved_mount_is_slow_to_serve_the_reads_that_waited`, and `outage_costs_each_waiting_read_many_requests` counts requests.
