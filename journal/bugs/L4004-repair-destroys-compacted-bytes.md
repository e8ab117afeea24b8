# L4004: `keepers repair` destroyed old bytes that the store still had

An independent test of the core appended six lines to a small file, let the store go back by six seconds, and repaired it. The whole file then gave `EIO`, and the shard deleted its old block.

**The cause:** the shard had compacted the file into a new block, which went with the store. The repair put back the record that names that block and gives up the old one.

**The rule:** a repair puts back no record by which the shard forgets something, unless the object that took it over is there. Moves and snapshots were already refused for that reason, and [P4006](P4006-repair-loses-events.md) is the third case.

**The fix:** before it writes anything, the repair looks for each block that a shard has written itself and that its records name (`audit/salvage.rs`). If one is missing, it refuses.
Blocks that clients wrote in the lost seconds still give `EIO` after a repair. Their bytes are nowhere, and what they replaced had been overwritten on purpose.

**Not built:** making the block again from the older extents. That needs the pages as they were before the compaction, and so most of a shard. Leaving the compaction's edits out would not do, since later edits remove the extents that it made.

**The cost:** a repair is refused more often. The operator is then left with the newest store, or with `adopt`, which gives up all of the lost seconds.

`keepers/repairs.py::repair_keeps_the_old_bytes_of_a_file_that_was_compacted` failed before the fix.
