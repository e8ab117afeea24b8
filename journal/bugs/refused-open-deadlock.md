# A refused `open` could stop its mount

## How it showed
It was found by reading, and has never been seen. It takes an expiry between the opening of a file and the answer to the kernel, and a revocation in the same instant.

## Cause
`Files::hand_out` closed the file that it refused while its caller held the ledger. Closing takes the client's lock, and revocations take the ledger under that lock.

## Fix
`hand_out` gives the refused file back, and its callers drop it after the ledger.

## Cost
None.

## Tests
None shows it: we found no way to place an expiry and a revocation in that instant from outside, and the mount has no rig of its own.
