# H740: a mount with very many open files collapses when it is short of processor time

**Open.** Found by a run of the whole suite beside several builds. In [H3](H3-many-open-files.md)'s case `many_files_open_for_writing`, an `fsync` took over 15 s at 76,619 holds.

## How it repeats
We ran that load on two cores beside six spinning processes, which left the mount about a third of a core. Twice in three runs, at about 23,000 and 31,000 holds, a write or an `fsync` went from under a second to between 2 and 11 s, and stayed there. The third run reached 100,000 holds, and its calls then took about 0.3 s.
With four cores the case passed, and up to 65,000 holds no call took over 0.11 s.

## Cause
Not traced. With 100,000 open files at rest the mount takes about 0.8 of a core, mostly to poll each file and to plan its deadline.
We suspect that once an answer takes a read lease, every file loses its cover and catches up, which keeps the answers late.

## Tests
None shows it reliably.
