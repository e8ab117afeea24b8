# S3803. One user's locks kept all other users of a machine from writing

An independent test of the access rules found it. A user who could only read 520 files locked 256 ranges of each. Every other user of the mount then got `ENFILE` for a new file, a write and a lock.

## Cause
A shard had one allowance for a session's holds and ranges together, and it knows nothing of a mount's users.

## Rule and fix
**Whoever shares a bound among several parties refuses the greedy one first.**

- A shard lets ranges take only half of each bound: a session's, a credential's and its own. So no number of users or machines can stop writes by ranges.
- The mount shares its part among its users, by the rule that servers use for credentials: nobody gets more than three times what is still free, and everybody gets 256. An open file counts once for each user who has it open, and a range twice. An unlock that splits a range counts as a lock. Root is exempt.
- A refused lock gives `ENOLCK`, whoever has refused it.

## Cost
A user other than root can have 86,016 different files open on one mount, or 43,008 ranges, whichever shards they are on. A session has 65,536 ranges on a shard, where it had 131,072. Each `open` and last `close` takes two more mutexes, which we have not timed.

## Options and what is left
- To count descriptors and not files would be simpler, but 64 renderers with the same 2,000 textures open would pass any such bound.
- The mount assumes a shard with the default memory. On a smaller one a user can take all ranges, though not the room for writes, or open so many files that others cannot write.
- Open files of seven machines can still fill a shard for their credential.
- Files that were open before a replacement count against nobody.

## Tests
The case `shared_locks_of_one_user_keep_all_others_from_making_files`, `many_greedy_users_stay_within_a_sessions_part_and_leave_room_for_another`, and `a_session_that_hoards_locks_or_completion_records_is_refused_and_others_are_not`, which now expects the lower bound.
