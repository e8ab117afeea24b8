# L204. A write that failed discarded stores into a mapping

This is fixed. It came with [the fix of L201](../ring-positions.md), and needed its handles, or `-o loose_mappings` before Linux 6.6.
[The check](../check-of-the-rules.md#l204-a-failed-write-takes-stores-with-it) has the steps, which lost 19 times of 19, also under the real Linux 6.18 with default options.

## Cause
Linux copies a cached write into its pages before it sends it. If a page was dirty, the stores in those bytes were gone before the mount heard of the write. When the write then failed, the mount put the file's old bytes back.

## Fix
The mount now hears of the write before the copy, and refuses it then or not at all. [Writes through the page cache](../cached-writes.md) has the options and what is left.

## Tests
The cases `failed_write_discards_stores`, and `failed_write_discards_stores_into_a_loose_mapping` under Linux 6.1.
