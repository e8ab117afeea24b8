# H76. Readers of a file's end wait or fail after a size was invented under a cut

This is open. It came with the exception in the fix of [W30](W30-zeros-over-an-append.md) (`Pages::before_inventing`).

## How it showed
A mount was cut off twice while a fetch of a file's first page was slow, and another mount appended a byte during the second time. Then the file's end was read.

- If the byte lay in the old last page, 30 of 136 loads from a mapping failed, and some calls of `sendfile` gave `EIO`. The log said "about to cut its page".
- If it began a new page, `sendfile` and loads waited for up to 53 s, long after the faults had ended, and such a load failed. A plain `read` waited behind them. The log said "the kernel keeps a wrong size".

No wrong byte was read, and without the append nothing went wrong. Without the exception nothing waited and no load from the old last page failed, but `sendfile` ended short and loads from the new page failed.

With no fetch held up, 24 pairs of outages beside streaming and mapped readers failed no call, though half were on a mount that was short of processors. The first of those lines was logged once.

## Cause
The exception looks only at the fetches that are in hand when the size is invented. The cut goes on waiting for those, and a later fetch of the last page finds the kernel's size raised above it, so it must fail (`Fetching::check_cuts`).
We have not traced why the invented size then stays when the append has begun a new page.

## What is left to try
To take the exception out, which brings that part of W30 back.

## Test
It has none yet. To see it, follow the case `mount_that_is_cut_off_again_behind_a_fetch_misses_a_synced_append` with 16 files, up to the append's `fsync`.
Read each file's last three bytes in a thread, by `sendfile` or a mapping, and mend the links half a second later. Give the leases on the blocks up 3 s after that. Files of 3 MiB show the wait, and 100 bytes more the errors.
