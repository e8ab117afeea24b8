# L607: two kinds of holder of a lost lock were not stopped

## How it showed
An independent test of the core found it. One was a parent whose living child had locked their shared description. The other had taken a `flock`, mapped the file and closed the descriptor. Each overwrote its successor's file.

## Cause
The mount looked at a locker's system call only if the thread was asleep by the grant. So it could not always tell a description's lock from a process's, and guessed by whether the taker lived. And it looked only for descriptors.

## Fix
The mount waits to see the call before it asks for an owner's first lock, so a starved caller delays only itself. A description's lock stops all who have its file open, as a `flock` does. A taker's mappings count as descriptors. A mapping that only another process has is not looked for.

## Cost
Whoever merely had the file open is now stopped by a description's lost lock too.

## Tests
`parent_shares_a_lost_lock_that_its_living_child_took` and `only_a_mapping_keeps_a_lost_flock`.
