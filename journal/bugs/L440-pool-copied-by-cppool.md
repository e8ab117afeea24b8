# L440: a pool that `rados cppool` had copied was adopted without its logs

## How it showed
All 30 synced files were gone after `adopt`, and `gc` deleted their blocks. An independent test of the operator's tools found it.

## Cause
The log's objects have a locator, which `cppool` drops. They then read as missing, and `adopt` took the logs for empty.

## Fix
That of [L441](L441-adopt-of-an-incomplete-copy.md). The refusal names `rados export` and `rados import`, which keep locators.

## Cost
None beyond that.

## Test
The case `pool_that_was_copied_by_cppool`.
