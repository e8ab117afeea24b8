# W25. `syncfs` failed for a loss that had been acknowledged

## How it showed
A mapping's stores were lost in an expiry, and an operator acknowledged that. `syncfs` then failed through descriptors that were opened afterwards.

## Cause
A failed write-back sets an error on the kernel's superblock. Until some `syncfs` has reported it, every descriptor that is opened reports it once.

## Fix
`baton losses --acknowledge` makes that call and ignores its result. For a whole mount it does so first, which also finds the lost stores that have not been written back. For a part, it does so afterwards, if no other loss is left.

## Cost
The command waits as `syncfs` does. Descriptors that were open before it still fail once.

## Tests
The case `acknowledged_loss_fails_a_later_syncfs`.

## Attack
On a full store, with writes that were kept and not lost, the command returned in 0.1 s and listed them, and `syncfs` still failed.
