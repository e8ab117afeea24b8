# H2: `syncfs` aborted a busy mount on Linux 6.1 and 6.12

## How it showed
With writers, callers of `syncfs` and a busy core, the mount's process failed the assertion "a request has one listener".

## Cause
Those kernels send no request for a sync, so the mount makes one up, and gave each the number 0. One that had been answered could still be listening for its interrupt when the next came.

## Fix
Each gets an odd number of its own. The kernel's requests have even ones.

## Cost
None.

## Tests
The case `syncfs_aborts_the_mount`, under Linux 6.1.

## Attack
Under Linux 6.1 and 6.12, three threads called `syncfs` at once, three times over, beside two processes that kept storing into mappings. No call failed.
