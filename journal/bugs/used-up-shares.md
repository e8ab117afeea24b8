# Honest clients made no headway once their credential's share was used up

## How it showed
In the simulator, with tiny limits only. Reads of a buffered file were dropped and began again without end. And a client's link was closed each time that it sent a watermark with over 64 stragglers.

## Cause
A request that must wait is forgotten if its credential has no room for it. A change loses nothing by that, but a read that comes again needs another flush, and was forgotten again before that came.
A long watermark for which the share of records had no room was taken for junk.

## Fix
Changes may take only seven eighths of the room for waiting requests. Reads that fill the rest end within a flush or a read lease. A watermark is cut short, as it already was for want of room for stragglers.

## Cost
Changes are sent again a little sooner.

## Tests
`a_read_that_waits_for_a_flush_is_kept_though_changes_have_used_up_its_credentials_share` and `long_watermarks_count_as_completion_records` in the shard's `hostile.rs`.
The second used to count the links that stayed open, and now counts the watermarks that were taken whole.
