# H222: a shard went home to a server that did not reach all of the store

## How it showed
On separate machines, calls waited 2 to 4 s just after a partition had healed.

## Cause
We infer that the server's connections to the store's daemons came back one by one. Its pulse is written under any of ten names, so it counted as fit while a shard would still wait.

## Fix
Before it asks for its own shard, a server on RADOS looks for 512 absent objects, and needs an answer for each. That runs during the second for which it settles anyway.
Reading only the shard's claim, notes and log would miss the daemons of its pages.

## Test
`a_shard_goes_home_only_once_all_of_the_store_answers_its_server`, in the failover core's `takeovers.rs`. The looks themselves have no test, and we did not time a partition again.

## Other servers' shards
A review of the design found that only the server's own shard waited for that trial. With no shard it was the least loaded, and so first for any orphan. Now a server that does not run its own shard [comes last](H301-server-that-keeps-crashing.md).
The test is `no_orphan_goes_to_a_server_that_is_back_without_all_of_the_store`.
