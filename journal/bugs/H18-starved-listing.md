# H18: renames from another shard starved a listing

## How it showed
With 48 mounts that renamed into and out of a directory from another shard, and a store that took 10 ms, `readdir` had not returned after 30 s.

## Cause
A listing waits for a moment in which no name of the directory is undecided, and so does `rmdir`. New transactions hid more names all the while.

## Fix
Once a listing or a removal waits, no transaction hides another name of that directory until those that are hidden are decided. The listing is then tried first.
A transaction that gives way holds intents only on lower ids, and those that it waits for need only higher ones, so this cannot deadlock.
Nobody gives way if a verdict cannot come because its coordinator's log is refused: the listing fails then.

## Cost
While a directory is being listed, links and renames that span shards wait there for the slowest one that is under way.

## Tests
`renames_from_another_shard_keep_neither_a_listing_nor_a_removal_waiting` in the simulator's stories, and the case `listing_among_renames_from_another_shard`.
