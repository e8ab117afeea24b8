# H4672: a flush loads its leaves one at a time

Seed 920 of the simulator's main campaign had a sync of 1.07 s with no fault, which the judge of progress condemns. No answer was wrong.

**The cause,** from the trace: a flush of about 50 scattered extents needs many leaves, which are tiny in that run. It waits for each in turn. A move then makes the importer begin again.

**The fix.** When a flush meets a missing leaf, the leaves at the starts of its later ranges are loaded with it, 32 at a time (`punch_all` and `Cache::expect_keys`). A scan already doubled what it loads.

**The tests** are `a_flush_of_scattered_writes_loads_its_leaves_together`, and the campaign, in which seed 920 is no longer excused.

When this was found, the harness changed twice, and nobody else has reviewed that. `start_rival` now succeeds the host's term, since `u64::MAX` overflowed once successors claimed beyond what they had heard. `Recovery::stake` still adds 1 unchecked. And the workload's future is boxed, since four tests overflowed their stacks.
