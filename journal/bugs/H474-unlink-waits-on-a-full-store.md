# H474: on a full store, one `unlink` of thousands waits for a write lease (open)

**Found by** an independent test of the fixes to `rm` and `import`.


**How it shows.** With less than half of the store's reserve left, one of 3,000 plain unlinks took 17 to 19 s, in three runs of three. Before the fix of H305 the slowest took 0.02 s. Another client's `chmod` was not delayed.

**Cause, from reading.** `has_room_for_its_orphans` in `cores/shard` then allows only 2,048 removed files, and the next removal waits until the oldest can be forgotten.

**Why it is open.** It is the cost of the fix of H305. No fix has been tried.

**To see it.** Import 3,000 empty files, fill the store, remove a few MiB from its disk, and unlink the files through a mount. There is no test yet.
