# H112. On S3, a wrong clock failed calls

## How it showed
A tester of the clients found it, on radosgw. The clock of one server jumped by 20 minutes, and a synced write on a healthy mount failed with `EIO` before the shard went to another server.

## Cause
A request is signed with its machine's time, and S3 answers 403 if that is 15 minutes from its own. Every 403 counted as a refusal of the keys, which fails calls after half a read lease.

## Fix
That one answer counts as a store that is away, and the message names the clock. Calls wait, and a server with a right clock takes the shard.

## What is left
If the store's clock differs from those of all servers, calls wait until one of them is set right. Signing with the store's time would mend that, but our S3 library always takes the machine's.

## Cost
Such calls wait where they used to fail.

## Tests
The case `clock_of_a_bucket_is_wrong_for_a_while`. `clock_of_a_bucket_stays_wrong` is expected to fail.

## Attack
A read, a synced write and a new server all waited through over 25 s of refusals for a wrong clock, and then went on. The logs and the commands name the clock, while status speaks only of a store that is unavailable.
