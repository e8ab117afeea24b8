# H76. Readers of a file's end waited or failed after a size was invented under a cut

A tester of the mount found it. It came with a part of the fix of [W30](W30-zeros-over-an-append.md).

## How it showed
A mount was cut off twice while a fetch of a file's first page was slow, and another mount appended a byte during the second time. Then the file's end was read.
If the byte lay in the old last page, loads from a mapping and calls of `sendfile` failed. If it began a new page, they waited for up to 53 s, and a plain `read` behind them. No wrong byte was read.

## Cause
The mount's own call that took the first invented size back was waiting for that fetch, so its cut counted as still to come. W30's fix invented a size all the same, if only earlier pages were being fetched.
A later fetch of the last page then found the size raised above a cut, and had to fail. A fetch of the new page had to have the size lowered, and the mount voids every answer whose size lies above a cut.

But the cut had been made. `truncate_pagecache` waits only for pages from the new end on. What waits for earlier pages is `invalidate_inode_pages2`, which follows it.

## Fix
That exception is gone, and no size is invented while an own call may cut. Instead the mount looks at the stack of its own thread, and takes the cut to be over if that sleeps in the later function (`Caches::look_for_own_cuts`).
So a slow fetch of earlier pages no longer keeps the size from being raised either.

## Cost
Three reads in `/proc` for each look, which is made only while something waits for a cut beside a fetch. A mount that may not read kernel stacks has that part of W30 again.

## Tests
The case `ends_of_files_cannot_be_read_after_two_outages_behind_a_fetch`, in which two calls failed and two hung before, and `a_look_at_a_thread_ends_only_the_cut_of_an_earlier_answer`.

## Attack
Its case passed twice on Linux 7.3 with a real disk and once on 6.12. On 6.1 no `sendfile` had answered after 15 s, in both runs and as before the fix.
There `sendfile` asks for the attributes as a `read` does, and the stacks show it waiting for those, while the mount's drops wait for the page that is being fetched.
The case never lets that fetch end, so it cannot judge that kernel. By our reading the calls end when the fetch does.
