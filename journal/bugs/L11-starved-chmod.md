# L11. A starved `chmod` threw stores away

## How it showed
A review of commit 61f4243 found it. A process stored into bytes that another mount had appended, `msync` returned 0, and the stores were gone, because another process's `chmod` had had no processor.

## Cause
The kernel takes over the size in a change's answer whenever its thread runs, and cuts off the pages beyond it. A `stat` and a fetch waited a second for that, and then raised the size all the same.

## Fix
Attributes with a greater size wait until the answer's mark shows that it has been taken in, and so does a fetch of pages beyond it that can be stored into. After 20 s the fetch fails. The attributes used to go ahead then, and the size went back under mappings that reached as far as `fstat` had said. They now go on waiting.
It was not enough to make only the fetch wait: once the size has been raised, the late thread waits for that very page, and cuts it off after the store.

## What is left
A mount without `CAP_DAC_READ_SEARCH` can neither see the mark nor pass the inode's lock, so it [does not wait](../../docs/limits.md#reads-writes-and-mappings). `starved_chmod_loses_stores_on_a_mount_without_file_handles` is expected to fail.

## Cost
A starved thread holds up `stat` of its file on its own mount until it runs, if another mount has lengthened that file meanwhile.

## Tests
The cases `starved_chmod_loses_stores_before_msync` and `size_goes_ahead_of_a_chmod_that_is_starved_for_long`, and `an_answer_whose_mark_is_overdue_can_still_cut_the_file_short`.

## Attack
The wait without a limit was read for a cycle, and none was found: the late thread needs nothing more from the mount, and a caller that has the inode's lock proves that it has run.
`stat` beside constant `chmod` and another mount's appends never took over half a second.

## Since then
The rest is refused: [a mount now serves only callers that it can see](../seen-callers.md), and does not start without `CAP_DAC_READ_SEARCH`. See `root_without_a_capability_mounts`.
