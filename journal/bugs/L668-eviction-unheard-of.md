# L668: a mount vouches for its locks after an eviction that it has not heard of

## How it showed
An independent test of [L48's fix](L48-locks-of-the-last-mount.md#neighbours) found it. A mount was cut off and evicted, and its lock's holder overwrote the next holder's file through another mount of that machine.

## Cause
A mount vouches for as long as its write lease is sure, and an eviction cuts that short.

## Why it is open
Only the shard knows. To ask it before each change of each process that has a lock on another mount would take a look at `/proc` for every change of the machine. We did not build that.

## Tests
`holder_goes_through_another_mount_before_its_own_hears_of_its_eviction` is expected to fail.
