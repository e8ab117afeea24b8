# H92: truncates beside `sendfile` on several mounts stand still

This is open.

## How it showed
We found it while we tried to repeat a wait of two seconds that the check under faults had seen on one file. Three mounts had a file open for reading and writing, and each kept truncating it and reading it with `sendfile`.
With no fault, calls on it stood still together for 2 to 3 s, and now and then a `sendfile` gave `EIO`. With punches too, one call took 8.9 s. It did not show with `read` in place of `sendfile`, nor without truncates, nor if only one mount truncated.
[The last full run of the check](../../docs/testing.md#the-last-full-run) failed three rounds for waits of 2 to 6 s that were confined to a file which all clients write, truncate, punch and read, also by `sendfile`.
That they were this bug is not proven, since the history does not say which reads were by `sendfile`.

## Cause
We have the stacks of one such wait. On one mount a truncate had had its answer, and waited to drop a page that a fetch had locked. So did four of that mount's notices, and one of its own threads was asking for the size. The other mounts' truncates and fetches were waiting for their answers.
In that run two mounts logged "a read fails, since a truncate is waiting for its page". That fits the second cycle of [H71](H71-invented-size-behind-a-truncate.md): a short fetch must have the size lowered, and Linux takes in no size until the truncate has ended. Only the fetch's failure ends it, after a second or more.

## Fix
None has been tried. Left to try: to fail such a fetch at once if it is a readahead, which Linux repeats, as [H34](H34-zero-range-and-a-fetch.md) does.

## Test
The case `truncates_beside_sendfile_on_three_mounts` is expected to fail sometimes.
