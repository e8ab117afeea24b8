# L56: a bucket that had moved to a server without conditional writes was served

## How it showed
By reading, and then in a case. On such a server no fence holds, so a deposed owner can overwrite its successor's log.

## Cause
Only `format` probed the store, and a move of the store does not run it.

## Fix
A server whose metadata is in a bucket writes the superblock over itself when it starts, under each of the two conditions, and ends if either write is taken.
That does not find a store which checks a condition and then writes without a lock. Only the races of `format` do, so operations.md says to format a scratch prefix on a new S3 server first.

## Cost
Two refused writes at each start of a server on S3.

## Tests
The case `bucket_that_has_moved_to_a_server_that_ignores_conditions`.
