# H73. An unlock waited until a full store had room

## How it showed
Once, in a round of `baton-check`, an unlock began 1.6 s after the store had filled up and took 8.24 s, against a bound of 4 s. It succeeded 0.8 s after the store had room again.
Just before, a process on the same mount had been killed in a commit.

## Cause
None is proven. Since the fix of [L10](L10-killed-callers.md) a mount gives up no lock until a killed caller's change has been answered, for half a write lease at most, which would fit.

## Fix
None. To unlock sooner would let that change land under the lock's next holder.

## Tests
None. We killed a caller in a `chmod`, a `mkdir`, a write and an `fsync` on a full store. The unlock then failed with `ENOSPC` within a second, and the process ended within a second.
The judge does not excuse the wait.
