# H34. A `fallocate` that zeroes and a fetch waited for each other

This is fixed: the read of the very page in which the file ends is [made again](../page-retries.md). The rest of this entry is from before that.

## How it showed
One mount zeroed a byte with `FALLOC_FL_ZERO_RANGE` and loaded from a mapping, while another kept truncating the file. The `fallocate` and the load took up to 37 s, with no fault.

## Cause
A short fetch waits until the kernel has taken the smaller size in, or its padding would show. Linux takes in no smaller size during a `fallocate` without `FALLOC_FL_KEEP_SIZE` (`FUSE_I_SIZE_UNSTABLE`).
And that call has to erase its range, so it waits for the fetch's pages. The fetch failed after 11 s, and the next did the same.

## Fix
Such a readahead fails at once. Linux then asks for the one page that it needs. If that is itself short and in the range, its fetch fails after a second, when the call is in line for the page.

## What is left
That read gives `EIO` or `SIGBUS` if Linux has no more tries. One of the two calls must fail, since the fetch cannot be answered before the `fallocate` has ended, nor that end before the fetch is answered.
It could be the `fallocate` instead, with `EINTR`. But that would have to fail before it has changed anything, and so at every race with a truncate, whether or not anybody reads.

## Cost
None.

## Tests
The case `zero_range_beside_a_fetch_and_another_mounts_truncate`. `zero_range_in_the_last_page_beside_such_a_truncate` is expected to fail.

## Attack
One mount kept zeroing and lengthening a file while another loaded from it and wrote it. No `fallocate` took over 0.3 s once [W32](W32-punch-ahead-of-a-slow-mount.md) was fixed.
