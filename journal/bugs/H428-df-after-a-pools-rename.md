# H428: `df` hangs once a RADOS pool has been renamed

## How it showed
An independent test of clients and stores renamed the pool. Writes went on, and `df` had no answer after 25 s, in three runs of four.

## Cause
By reading: `usage_of` finds the pool by its old name, and takes its absence for an outage.

## Fix
A process looks the name up once, and then goes by the pool's number. The handle for each log was opened by name too. By our reading a takeover after a rename would have failed, or gone to another pool that had been given the name.

## Cost
None. A process that starts later needs the new name.

## Test
The case `df_after_a_pool_has_been_renamed`.
