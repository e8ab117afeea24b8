# H92: truncates beside `sendfile` on several mounts stand still

This is open.

## How it showed
We found it while we tried to repeat a wait of two seconds that the check under faults had seen on one file. Three mounts had a file open for reading and writing, and each kept truncating it and reading it with `sendfile`.
With no fault, calls on it stood still together for 2 to 3 s, and now and then a `sendfile` gave `EIO`. With punches too, one call took 8.9 s. It did not show with `read` in place of `sendfile`, nor without truncates, nor if only one mount truncated.

## Cause
It is not traced. The two seconds would fit a truncate, a fetch and a take-back that wait for each other until a timer ends that, as in [H55](H55-truncate-behind-a-take-back.md).

## Fix
None has been tried.

## Test
The case `truncates_beside_sendfile_on_three_mounts` is expected to fail sometimes.
