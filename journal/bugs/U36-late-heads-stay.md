# U36: a head that lands after its directory was removed is never freed

**Open.** A reading of this journal found it.

## Cause
The sweep judges leaves and anchors by their heads, and never a head itself.

## Why it stays
It would have to ask a shard about every directory, and delete heads on its word. A mistake there loses a directory, where the leak is one small object for each write that outlives its server. We have not built it.

## Test
The simulator's story `a_sweep_frees_a_head_that_has_landed_late` is expected to fail.
