# W23. `stat` showed an old size during the mount's own truncate

## How it showed
The load `cut` of `scripts/check-black-box` lengthens files by `truncate` while every mount looks at them. On the truncating mount, `stat` by path showed the old size with the new mtime,
after other mounts, or `fstat` on the same one, had shown the new size. That breaks B4, for as long as the truncate lasts.

## Cause
A trace showed that the kernel does ask, and then shows its own size with the rest of our answer. Linux 7.3 does that while a call of that mount may change the size.
The mount raised the kernel's size before such an answer only if the file was open for reading. It needed no expiry: that only gave the file a second inode, which nobody had open.

## Fix
Before it answers a `stat`, the mount also raises the size of a file that is being changed or is open for writing (`prepare_to_stat`).

## Cost
Such a `stat` of a file that has grown costs a look in `/proc` and one at the inode.

## Tests
The cases `size_goes_back_during_a_truncate_after_an_expiry` and `size_goes_back_during_a_change_of_a_file_that_nobody_reads`.

## Attack
`stat` by path followed files that both mounts appended to and truncated, beside `chmod` and through outages. None that overlapped no truncate was short. Both cases passed eight runs at once.
