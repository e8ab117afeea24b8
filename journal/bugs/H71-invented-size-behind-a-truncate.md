# H71. A truncate and a read of one mount wait for each other

## How it showed
In the round `directory-defaults-2` with seed 4792, an `ftruncate` and a cached `read` of one file on one mount took 126 s, and the read gave `EIO`. Writes of that file on other mounts took up to 33 s, and some failed.

## Cause
The truncate had its answer, and its thread waited in `truncate_pagecache` for the page that the read was fetching. Until that thread ends, Linux ignores all attributes (`FUSE_I_SIZE_UNSTABLE`).
The mount then raised the kernel's size. In the case it invents one, since `Size::before_inventing` waits for the cuts of its own calls and not for that of a late answer.
The fetch is short, and must have the size lowered before it answers. That cannot happen, so it goes on until its 200 corrections are spent.

## Fix
No size is invented while a change that has had its answer may be waiting for a fetch. Another mount's truncate can close the same cycle, so a fetch that has tried for a second
to lower the size behind one such change now fails. Linux repeats it if it was a readahead.

## Cost
Until that fetch ends, `sendfile` and its like can miss an append on a mount that is cut off, as in [W30](W30-zeros-over-an-append.md).

## Test
The case `size_is_invented_behind_a_truncate_that_waits_for_a_fetch`. The cycle with another truncate has none.

## Attack
Random truncates, writes, `chmod`, links and reads of all kinds ran on three mounts, through short cuts, pauses and outages. On a mount made by root, no call took much longer than the faults that it met.
With no fault, calls on one file twice waited a second, beside an `lseek` and a `link`, which fits the second cause of [W72](W72-invented-size-by-lseek.md). An ordinary user's mount hung for 10 s, which is [W36](W36-ordinary-users-sizes.md).
