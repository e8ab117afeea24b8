# P3403. A replacement expired a healthy mount

An independent test of a whole cluster under faults found it. It is fixed.

## How it showed
A node had two mounts, and one had once been restarted. While a program held an exclusive lock there, the other was replaced. The new process expired at once, and open files gave `EIO`.

## Cause
The old process still knew the restarted mount, whose device had been freed since. The heir did not find that one, and saw that some neighbour had an exclusive lock. It took the two for the same.
The rule is that **a mount expires only for a loss that it has not yet paid for.**

## Fix
The register of a mount that has gone stays until another mount gets its device. So the heir reads that last word, with the old process's count of the losses that it had paid for.
Only if the register has gone too, since the old process last looked, does the heir expire without evidence, as it must.

We did not add a field to the estate, or prune it in the old process. Neither would help the upgrade from a running mount of 0.3.0. It costs nothing.

## Test
`replacement_expires_a_mount_whose_neighbour_was_once_restarted`.
