# L30. A punch or a copy erased what came after it

This is [L1](L1-old-stores.md) and [L3](L3-write-beyond-its-end.md) by other calls. It needed no fault, only a thread that was slow to run.

## How it showed
A process punched a hole, and had no processor once it had been answered. Another mount wrote a byte of the hole and synced it. A mapping on the first mount showed that byte, and stored into another.
When the process ran, the synced byte became a zero, in the mapping and then in the file.
If the hole covered the page, the store was lost instead, though `msync` returned 0. So it was beside a `copy_file_range` of whole pages, or of any bytes if the mapping's descriptor was newer than the call.

## Cause
After the answer, Linux throws away the pages of the hole or the copy, dirty or not, and puts zeros into those at a hole's edges (`truncate_pagecache_range`, `truncate_inode_pages_range`).
The mount took the call for over when it had answered. The zeros differed from the page's original, and so passed for stores.

## Fix
The call has ended once somebody else has had the inode's lock.
- A punch keeps the right to buffer until then, so no other mount's write is in the pages. It may have to wait for a page, so fetches go on meanwhile, and are taken back afterwards. It then drops the pages of its hole.
- A copy into a file that is open for reading and writing is always declined, and Linux reads and writes instead. Such an `open` waits for the end of a copy that has begun.

A store into the hole itself, on the same mount and before the punch has returned, can still be erased. It then counts as having come first.

## Cost
- A punch takes the right to buffer, and keeps it until another mount asks for it or the file is closed. Other mounts' writes wait for a starved thread that punches.
- A copy of whole pages into a file that is open for reading and writing goes through the kernel, as other copies into it did.

## Tests
The four cases of L30. Each failed before the fix.

A starved `write`, `truncate` or `fallocate` that only changed the size erased nothing, even before the fix.

## Attack
At first a punch waited only 0.25 s for other mounts if one of them wanted the right. That is [W32](W32-punch-ahead-of-a-slow-mount.md).
`cp` with and without `--sparse=always`, `fallocate --dig-holes` and `rsync --inplace --sparse` gave the right bytes beside readers and writers on another mount, in about the same time as before.
On a full store a punch failed and changed nothing, as before. A mount that expired in the midst of punches and loads left another mount's synced write in the hole alone.
