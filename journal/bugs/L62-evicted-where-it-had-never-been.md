# L62: a healthy writer was evicted by a shard that it had never heard of

## How it showed
In the simulator, a directory moved and its exporter's shard then stayed away, as in [L60](L60-hold-that-moved.md). Another client wanted a file that a writer was buffering there. A write lease later that writer was evicted, and lost its writes.

## Cause
The fix of L60 kept the hold from expiring. But the importer still counted the time against the flush that was owed, though it had no link by which to remind the writer.

## Fix
No time counts against a writer that has no link, for as long as its hold is kept because it may be astray.

## Cost
If such a writer is dead, those who want to write its file wait until every shard serves again, or until an operator evicts it. Readers do not wait.

## Test
`nor_is_it_evicted_for_the_reminders_that_its_importer_could_not_send`, in the simulator's `takeovers.rs`.

## Attack
On real mounts, a writer that had missed the move kept its writes while the exporter's shard was away for over two write leases, and another mount asked for the file.
