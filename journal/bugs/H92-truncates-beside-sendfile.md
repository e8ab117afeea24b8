# H92: truncates beside `sendfile` on several mounts stand still

This is [mended](#a-fetch-that-waits-for-the-right-gives-its-page-up), and its reads are [made again](../page-retries.md) where they failed.

## How it showed
We found it while we tried to repeat a wait of two seconds that the check under faults had seen on one file. Three mounts had a file open for reading and writing, and each kept truncating it and reading it with `sendfile`.
With no fault, calls on it stood still together for 2 to 3 s, and now and then a `sendfile` gave `EIO`. With punches too, one call took 8.9 s. It did not show with `read` in place of `sendfile`, nor without truncates, nor if only one mount truncated.
[The last full run of the check](../runs-of-the-checks.md#the-last-full-run) failed three rounds for waits of 2 to 6 s that were confined to a file which all clients write, truncate, punch and read, also by `sendfile`.
That they were this bug is not proven, since the history does not say which reads were by `sendfile`.
With seed 151, four more rounds had waits of up to 10.3 s on such a file. In a fifth a read of one gave `EIO`, and its mount logged that a truncate was waiting for its page.

## Cause
We have the stacks of one such wait. On one mount a truncate had had its answer, and waited to drop a page that a fetch had locked. So did four of that mount's notices, and one of its own threads was asking for the size. The other mounts' truncates and fetches were waiting for their answers.
In that run two mounts logged "a read fails, since a truncate is waiting for its page". That fits the second cycle of [H71](H71-invented-size-behind-a-truncate.md): a short fetch must have the size lowered, and Linux takes in no size until the truncate has ended. Only the fetch's failure ends it, after a second or more.
A trace of all fetches showed how it begins. A fetch waits for its turn at a file that is open for writing. Meanwhile its mount's truncate is answered, and another mount's makes the file shorter still.
At each try the fetch keeps the other mounts out, and for twice as long as before.

The longer waits have a second cycle, which we infer from that trace and from the code. A punch keeps other mounts' fetches out until it has ended, and does not end until those mounts have caught up.
One of them cannot, since its truncate and its notices are waiting for the page of such a fetch. It gives up after half a read lease. With several callers those seconds add up.

## What we tried
Three mounts truncated and sent for 14 s, and then also punched, wrote and read. Each figure is of one run, on a busy machine.

| Change | Truncates and `sendfile`: longest call, and calls over 0.9 s | All five: longest call, and calls over 2 s |
|---|---|---|
| None | 1.5 s, 13 | 7.7 s, 52 |
| Such a fetch fails at once if it is a readahead, as in [H34](H34-zero-range-and-a-fetch.md), and a truncate's answer has the size that the fetch has found | 1.3 s, 8 | 5.8 s, 53 |
| Also, that answer waits up to 0.5 s for the fetches in hand, and a fetch that has had the size lowered is answered without reading again | 0.6 s, 0 | 7.1 s, 43 |

Most of these fetches are of one page, so failing readaheads does little. The last row narrows the first cycle and leaves the second, which is the one that breaks the bound of four seconds.
It also changes what keeps zeros from readers, and we have not tested that. So none of it was kept.

Left to try for the second cycle: a punch could let others' fetches in before it waits for their mounts, if no write can come in with them. That takes a right which the protocol does not have.

## Tests
The cases `truncates_beside_sendfile_on_three_mounts` and `punches_and_truncates_beside_sendfile_on_three_mounts` were expected to fail sometimes.

## Two changes that were kept
Kernel stacks confirmed the second cycle. The other mount's own `statx` had lowered the size, and waited to cut a page whose fetch the punch kept out. Until then that mount could not raise the size, and so not catch up.

- **A truncate that finds a fetch in hand** takes the right to buffer, answers with the newest size, and keeps the right until its call has ended.
- **A punch of a watched file** has the others catch up before the change too. If that stalls while the right is wanted, it gives way and tries again, for up to half a read lease. That costs each such punch one more round.

We did not answer such a catch-up by shutting the gate, since a mapping would then keep too small a size after a sync.

Four clusters shared four cores for 20 s, at a load of about 150. Each figure is of one run. Only the first change acts in the first row.

| | Before: changes, calls over 0.9 s, the longest | After |
|---|---|---|
| Truncates and `sendfile` | 1,477, 30, 4.2 s, and one `EIO` | 1,530, 10, **16.4 s**, and no error |
| Punches and writes too | 1,340, 107, 12.4 s | 2,440, 39, 1.9 s |

**The wait of 16.4 s is not traced, and may come of the first change.** A hundred more such clusters had no wait over 1.6 s. So the two cases are still allowed to fail.
A truncate by path takes no right, nor does one whose fetch arrives just after its answer.

The punch at first gave way after 50 ms, doubled each time. On a slow machine that cost it four tries and 2 s, so its patience now follows from how long the right took.

## A fetch that waits for the right gives its page up
Every circle that was left had the same link. A fetch waited for another mount's right to buffer with its page locked. On its own mount a write, a truncate or a cut waited for that page, and so the mount could not catch up. The other mount kept the right until it had.
The rule is that **a fetch keeps no page from its own mount while it waits for another.** After 50 ms, if a cut or the holder of the file's lock may need the page, it fails and [its thread asks again](../page-retries.md).
That is done only for a readahead, and for `sendfile` and its like. A `read` that is made again can come short if threads share its offset, and a fault would be traced far more often than now.

What showed the circles was a long read lease. The timers that end them follow from it, and mere queueing does not.

| The longest call, with punches and writes | Before | After |
|---|---|---|
| Default leases, three runs of each side by side | 2.47, 0.91 and 0.85 s | 0.75, 0.66 and 0.81 s |
| A read lease of 60 s, under which a loan lasts half a second | 16.8 s | 2.15 and 2.22 s |

The two cases used to fail at a wait of 2 s, which a busy machine also causes. They now have a read lease of 120 s, and fail at a wait of 28 s, which is just short of the shortest such timer. The one with punches failed in two runs of four before, and both passed in all of thirty after.
[Two more](../cases-that-decide.md#two-tests-that-were-timed) have the default leases and the bound of 2 s again.
