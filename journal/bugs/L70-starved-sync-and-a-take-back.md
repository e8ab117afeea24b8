# L70. A starved `fsync` or `close` loses the stores that it holds back

This is open. We have it from reading the code, and have not seen it.

## Cause
Before Linux 6.16, or with `-o loose_mappings`, [a take-back](L1-old-stores.md) must pass the file's lock to know that all write-backs have come. It waits only two seconds for a holder that has made no request, since that may be waiting for the other mount.
It then gives the right to buffer up. Write-backs that come later could undo the other mount's changes, so their stores are refused, and the call fails (`Originals::give_up`).

## Fix
None has been tried. To wait for as long as the holder is starved would hold other mounts up, as in [H55](H55-truncate-behind-a-take-back.md).

## Tests
None.
