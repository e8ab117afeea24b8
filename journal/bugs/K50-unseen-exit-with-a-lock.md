# K50: an unseen process that exits with a lock waits for all of an outage

This is open. We found it by reading.

## How it shows
A process has an `fcntl` lock on a mount that cannot see it, and exits while the servers are away. It does not end until they are back. One that the mount can see ends when the write lease is over.

## Cause
Its `close` waits until the lock is released, and only a caller that is dying is let go. Linux sends no interrupt for a process that is exiting, so only `/proc` tells it from one that has called `close`.

## Why it is left
To let every unseen `close` go after a write lease would give living programs an error in place of a wait, and with `-o sync_close` one that says nothing of their writes. Nothing is lost by the wait.

## Test
The case `unseen_process_that_exits_with_a_lock_waits_for_all_of_an_outage` is expected to fail.

## Since then
It is refused: [a mount now serves only callers that it can see](../seen-callers.md), so no other can take a lock. See `process_that_exits_with_a_lock_waits_for_all_of_an_outage`. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
