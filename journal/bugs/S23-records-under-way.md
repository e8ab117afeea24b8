# S23: transactions that were under way at once passed their credential's share of records

## How it showed
By reading the fix of S8, and then in a story. With its share used up, a modified client left a hundred records for each new session, and so also stopped moves. A session counts as eight, so that was many times the limit.

## Cause
A session with fewer than eight records may always have another, and so may its oldest change. But a transaction gets its records only when it ends, so any number could begin on that ground.
They could also all have the number of the oldest change, by way of new links. And a record was kept for its hour although the client had raised its watermark past it meanwhile.

## Fix
Unfinished transactions and intents count as the records that they will leave. One number is good for eight. A record that the watermark covers is not kept.

## Cost
Once a credential has used up its share, each of its sessions has few operations that span shards under way at a time, and some of those are tried again.

## Tests
`transactions_that_are_under_way_at_once_cannot_pass_a_share_of_records` and the two after it, in the shard's `forgeries.rs`. The simulator's `--strained` runs honest clients with such shares.
