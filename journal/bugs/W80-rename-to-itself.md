# W80: a rename of a name to itself succeeded under `NoReplace`

## How it showed
In the simulator's seed 7168650 with `--buffer-names`, a client renamed a name to itself with `NoReplace`, and was told that it had succeeded. Only "exists" and "not found" can be right.
Linux answers such a call by itself, so it took the client library.

## Cause
The client looks both names up at once. Another client made the name between the two answers, so the request said that it was taken and that it was free.
The shard took the steps in order, and the first had freed the name for the second.

## Fix
The shard answers `Raced` to any rename that says two things of one name, as it did already for an exchange. The client then looks again. That costs nothing.

## Test
`a_name_is_not_renamed_to_itself_as_if_it_were_free` in `cores/shard/tests/stories/rights.rs`.

## Attack
About 15,000 renames of a name to itself through a mount, plain, with `RENAME_NOREPLACE` and as exchanges, raced with another mount that made, replaced and removed it. Each gave an answer that can be right, at once. Linux may have answered them all by itself.
