# H4672: a flush loads its leaves one at a time

This bug is open. Seed 920 of the simulator's main campaign has a sync of 1.07 s with no fault, which the judge of progress condemns. No answer is wrong.

**The cause,** from the trace: a flush of about 50 scattered extents needs many leaves, which are tiny in that run. It waits for each in turn. A move then makes the importer begin again.

**The likely fix** is to ask for all missing leaves together, in `flush` of `cores/shard/src/namespace/data.rs`. It has not been tried.

**The test** is the campaign, with the same seeds and judge. That one seed may fail with that one symptom, as this bug's expected failure. Any other failure still fails it.

In the same work the harness changed twice, and nobody else has reviewed that. `start_rival` now succeeds the host's term, since `u64::MAX` overflowed once successors claimed beyond what they had heard. `Recovery::stake` still adds 1 unchecked. And the workload's future is boxed, since four tests overflowed their stacks.
