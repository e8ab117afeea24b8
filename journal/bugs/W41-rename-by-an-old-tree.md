# W41. A rename was refused for a cycle that was gone

## How it showed
A tester of the mount found it. A process had a descriptor of `old/shot/take`, and another mount moved `shot` out of `old`. To move `old` into `take` then gave `EINVAL`, and to replace it by a directory from there gave `ENOTEMPTY`.

## Cause
Linux tests for cycles with its own dentries, before it sends a request. A walk that starts in a directory asks nothing about those above it, so the mount had not moved them.

## Fix
A directory's attributes get no timeout while the client's cache cannot vouch for the places of its ancestors, and the watch of [W9](W9-moved-working-directory.md) looks at those at once.
A rename that asks for them waits until the ancestors are in place. If the attributes are cached, the directory is in use, and the other mount's rename has waited for this mount to follow.

Any walk of a caller that the mount cannot see may be a rename's. So it waits too, but only for a directory that has not been used for a second. The mount hears of the moves above the others.

**Still open:** such a caller waits no more than half a second, since one absent shard would otherwise stop all calls below its directories. Nor is a rename held if the mount failed to follow while those attributes are still cached.
Linux refuses without a request, and the one that comes before is that of any walk. The refused call changes nothing.

## Cost
A request for a directory's attributes takes a look in the cache for each ancestor. If one is missing it takes a look in `/proc`, and a rename waits for that ancestor's shard.
So does an unseen caller's first call in an idle directory, for up to half a second.

## Tests
The cases `rename_goes_by_an_old_tree` and `unseen_rename_goes_by_an_old_tree`. `unseen_rename_goes_by_an_old_tree_whose_shard_is_slow` is expected to fail.

## Attack
About 9,000 random renames, exchanges, links and walks through old descriptors, made in turn on a mount that cannot see its callers and on another, gave no wrong `EINVAL`, `ENOTEMPTY` or `..` against a local file system. Nor did 300 with pauses of up to 2.5 s.

## Since then
The half second is gone, since [a mount now serves only callers that it can see](../seen-callers.md). A rename waits for its ancestors (`rename_goes_by_an_old_tree_whose_shard_is_slow`). The side door ends the failures to follow on a detached mount. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
