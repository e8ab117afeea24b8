# L674: `rm --cluster` acted on another cluster's mount if `BATON_CLUSTER` had the same value

**Found by** an independent test of the fix of [L540](L540-namesake-of-a-volume.md).

**Cause.** The option counted as typed only if it differed from the environment.

**Fix.** The parser tells where the value came from.

**Test.** `typed_cluster_is_also_that_of_the_environment`.
