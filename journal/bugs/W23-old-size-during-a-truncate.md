# W23. After an expiry, `stat` shows an old size during the mount's own truncate

## How it showed
The load `cut` of `scripts/check-black-box` lengthens files by `truncate` while every mount looks at them. On the truncating mount, `stat` by path showed the old size with the new mtime,
after other mounts, or `fstat` on the same one, had shown the new size. That breaks B4, for as long as the truncate lasts.

## Cause
Not found. Since [W2's fix](W2-zeros-and-short-reads.md) we have seen it only on a mount that has expired and still has a descriptor of the file from before, so that its kernel has two inodes for it.

## Fix
None yet. It is open.

## Cost
None.

## Tests
The case `size_goes_back_during_a_truncate_after_an_expiry`, which is expected to fail. It failed on 61f4243 too.
