# W41. A rename was refused for a cycle that was gone

## How it showed
A process had a descriptor of `old/shot/take`, and another mount moved `shot` out of `old`. To move `old` into `take` then gave `EINVAL`, and to replace it by a directory from there gave `ENOTEMPTY`.

## Cause
Linux tests for cycles with its own dentries, before it sends a request. A walk that starts in a directory asks nothing about those above it, so the mount had not moved them.

## Fix
A directory's attributes get no timeout while the client's cache cannot vouch for the places of its ancestors, and the watch of [W9](W9-moved-working-directory.md) looks at those at once.
A rename that asks for them waits until the ancestors are in place. If the attributes are cached, the directory is in use, and the other mount's rename has waited for this mount to follow.

**Still open:** a caller that the mount cannot see does not wait, since every call in a working directory would then wait for the shards of all its ancestors. Nor is a rename held if the mount failed to follow while those attributes are still cached.
Linux refuses without a request, and the one that comes before is that of any walk. So what is left to try is to have every such caller wait, which would let one absent shard stop all calls below its directories.

## Cost
A request for a directory's attributes takes a look in the cache for each ancestor. If one is missing it takes a look in `/proc`, and a rename waits for that ancestor's shard.

## Tests
The case `rename_goes_by_an_old_tree`. `unseen_rename_goes_by_an_old_tree` is expected to fail.
