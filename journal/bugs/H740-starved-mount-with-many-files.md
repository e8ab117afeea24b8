# H740: a mount with very many open files collapses when it is short of processor time

Found by a run of the whole suite beside several builds. In [H3](H3-many-open-files.md)'s case `many_files_open_for_writing`, an `fsync` took over 15 s at 76,619 holds.

## How it repeats
We ran that load on two cores beside six spinning processes, which left the mount about a third of a core. Twice in three runs, at about 23,000 and 31,000 holds, a write or an `fsync` went from under a second to between 2 and 11 s, and stayed there. The third run reached 100,000 holds, and its calls then took about 0.3 s.
With four cores the case passed, and up to 65,000 holds no call took over 0.11 s.

## Cause
A profile of the collapse showed timers and catch-ups, and hardly any polling. One late sweep or one lapse of the lease makes every file catch up. Each is a task with timers of its own, and tens of thousands began at once.
Every call and every renewal queued behind them, so the lease lapsed again.

## Fix
The rule is that **work which nobody waits for has a bound, so that no call queues behind it.**

- Beyond 256 files, only 32 such catch-ups begin together. One that waits for an eighth of a read lease passes its turn on. A catch-up that another mount or a reader waits for takes no turn, and until a file has caught up, its reads wait at the gate as before.
- The mount's own round begins at most 256 more.
- With over 1,024 open files, one without pages has its deadline planned only when that is near, and no longer four times a second.

With 30,000 files open for reading and writing, on three cores of a busy machine, beside a program that writes and syncs one byte. Each figure is of one run of a debug build.

| | Before | After |
|---|---|---|
| Cores at rest, which only the third change can lower | 0.61 | 0.31 |
| The longest sync in the 10 s after the mount has stood still for 2.5 s | 1.23 s | 0.18 s |
| The same in the next 15 s, beside 18 spinning processes | 10.58 s | 0.65 s |

## What we did not do
An open file still costs about 10 µs a second in that build. One deadline for each shard would make that next to nothing, and a link that remembered since when its lease has been unbroken would spare the catch-ups of a late sweep.
Both change what keeps stale bytes from readers, and neither is needed to end the collapse.

## Test
`after_a_lapse_very_many_files_catch_up_in_turn_and_none_waits_for_one_that_is_stuck`, in the simulator's `crowds.rs`.
