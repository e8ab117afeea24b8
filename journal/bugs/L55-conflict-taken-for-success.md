# L55: on S3, a write that was answered with 409 counted as made

## How it showed
By reading, and then in a case. A bucket answered `OperationAborted` to the block that a server had compacted, and the synced file gave `EIO` for good. Leaves and checkpoints are written in the same way.

## Cause
The backend took every 409 but `ConditionalRequestConflict` for a lost condition, also where the write had none. A shard expects no such answer to those writes, and went on as if they were stored.

## Fix
A 409 is a failure, so the write is tried again. No write without a condition is ever reported as lost.

## Cost
None.

## Tests
The case `bucket_that_answers_409`.
