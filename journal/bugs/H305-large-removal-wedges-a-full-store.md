# H305: removing many files used up a small store's reserve

**Found by** an independent test of volumes and snapshots.

**How it showed.** On a full store of 40 MiB, `baton rm` of 350,000 empty files took the disk to 0 bytes, and every later removal failed.

**Cause.** Each checkpoint lists the removed files that are not freed yet. Their limit was two million, whatever the room.

**Fix.** The limit follows the shard's share of [half the reserve](H304-removal-under-a-snapshot-wedges-a-full-store.md), at 64 bytes a file, and is at least 2,048. The number of holds is added, so that open files cannot stop all removals.

**What it costs.** Beyond that limit a removal waits until earlier files are freed, which takes about a write lease. With three shards that is after 13,000 files on a full store of 40 MiB, and never sooner than before on one of 8 GiB.

**Test.** `many_files_are_removed`.
