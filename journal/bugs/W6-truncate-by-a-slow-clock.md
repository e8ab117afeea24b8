# W6. A truncate from a slow clock set mtime back

## How it showed
A mount whose clock was a minute slow truncated a file, and its mtime went back by a minute.

## Cause
The mount took any mtime that was a second ahead of its own clock for one in the future, and had a truncate reset it to the present.

## Fix
That rule is gone. The shard raises mtime for a truncate as it does for a write.

## Cost
An mtime that a program has set in the future stays there through a truncate, as it already did through a write.

## Tests
`io_paths::a_truncate_does_not_set_even_a_future_mtime_back`, which replaces the test of that rule, and the cases `slow_clock_sets_mtime_back` and `truncate_turns_mtime_back`.

## Attack
A mount whose clock was 5 s slow raised mtime with `O_TRUNC`, a truncate to the same size, `fallocate`, a punch, `copy_file_range`, a store into a mapping and creates in a directory, with `buffer_names` too.
A `touch` there sets mtime to that clock's time, as a program may.
