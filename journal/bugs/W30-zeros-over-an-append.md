# W30. `sendfile` and `splice` gave zeros over bytes that had just been appended

## How it showed
The check under faults found it. In `scripts/check-black-box --seed 8393`, a `sendfile` waited through an outage. It then gave 1,224 zeros, from the old end of a growing file to the end of that page.

## Cause
When attributes change a file's size, up or down, Linux sets the size and then *cuts* the pages there (`truncate_pagecache`). That waits for the last page and fills the rest of it with zeros, whatever the size has become meanwhile.
A fetch had that page locked when [an invented size](W3-reads-that-do-not-ask.md) was taken back. An append landed, the mount raised the size and answered with the new bytes, and the cut went over them.
The invented size only made this likely. A `stat` or a lookup that brought any new size could do the same.

## Fix
The size of an open file is now changed only by notices, which cut nothing, and by the mount's own calls, whose end it sees. Before another thread gets attributes, the mount has set that size itself, and a listing carries none that might change it.
Until an own call has returned, nothing raises the size, and a fetch is answered without raising it (`Size::cut_below`).
The answer to a `truncate` or a `chmod` cuts too, after its mark can be seen. Only the inode's lock shows the end of that, so the size waits for it. A caller that needs the size may have that lock, so after a second in which no page was locked, it is raised.
The cut is not taken to be over then: fetches beyond it wait for the lock instead, and fail after another second. To do that from the start gave `EIO` to plain reads beside a `chmod`.

No size is invented meanwhile either. That was tried, and on a busy mount that kept losing touch it failed many reads. An own call that waits for fetches of earlier pages has made its cut already, which its stack shows ([H76](H76-size-invented-under-a-cut.md)).
Two things may have to raise it all the same, since the cut can be waiting for them: a `truncate` and, before Linux 6.6, a write through the page cache. A fetch then waits a second for the cut, and otherwise fails.

## Cost
A lookup of an open file whose size is in doubt costs a look at the inode, and a `stat` of one that has shrunk costs a second request. A fetch that holds up a cut takes 10 or 20 ms longer.
If a new outage catches such a fetch of the last page, no size is invented until it ends, so `sendfile` and its like can miss an append then.

## Tests
The case `reads_that_waited_through_an_outage_give_zeros_for_an_append`, which failed in three runs of four before, `the_mark_of_an_answer_that_changes_the_size_does_not_show_that_it_has_cut_the_pages`, `pages_may_be_cut_until_the_call_that_changed_the_size_has_returned` and `a_cut_that_is_waited_for_no_more_is_not_taken_to_be_over`.
`mount_that_is_cut_off_again_behind_a_fetch_misses_a_synced_append` fails without that look at the stack. `mount_that_is_cut_off_again_behind_a_fetch_of_the_last_page_misses_a_synced_append` is expected to fail.

## Attack
Readers followed files by `read`, `sendfile`, `stat` and mappings, through descriptors of both kinds, while both mounts appended to them and truncated them, beside `chmod` and through outages.
No read that overlapped no truncate gave zeros or ended short. None failed, but for mappings beside a truncate, which were not judged.
Our first way to invent a size behind a fetch of earlier pages made H76.

## Verdict
The zeros are fixed, also on [an ordinary user's mount](W36-ordinary-users-sizes.md). The missed append is mended behind a fetch of earlier pages, on a mount that may read kernel stacks. It is open behind a fetch of the last page, and behind a `truncate`. A size that is invented under a pending cut must fail the fetch that holds the cut up, and our try at that failed too many.
Behind a `truncate`, the size [could not be taken back](H71-invented-size-behind-a-truncate.md). We know of nothing more to try.

## Since the gate on reads
Fixed. Shutting [the gate](../read-gate.md) waits for no fetch and no truncate. `mount_that_is_cut_off_again_behind_a_fetch_of_the_last_page_misses_a_synced_append` now passes. The rules about cuts stay, since true sizes cut too.
