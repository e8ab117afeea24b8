# L668: a mount vouches for its locks after an eviction that it has not heard of

## How it showed
An independent test of [L48's fix](L48-locks-of-the-last-mount.md#neighbours) found it. A mount was cut off and evicted, and its lock's holder overwrote the next holder's file through another mount of that machine.

## Cause
A mount vouches for as long as its write lease is sure, and an eviction cuts that short.

## Fix
An eviction frees no lock. It passes on when its client releases it or its write lease ends, and a client whose machine has other mounts [keeps it as long as it has told them](../lost-locks.md#why-it-holds-with-several-mounts).
A shard ignores the step by which the command of release 0.2.1 asks for that.

## Cost
Those who wait for a silent client's lock wait out its write lease, even after `baton evict`.

## Tests
The cases `holder_goes_through_another_mount_before_its_own_hears_of_its_eviction`, `orphan_goes_through_another_mount_before_its_own_hears_of_its_eviction` and `evicted_mount_gives_up_a_lock_under_which_another_has_a_call_waiting`.
In the shard's stories, `an_evicted_lock_passes_on_when_its_lease_ends_and_no_sooner`.
