# Snapshots

## The problem
`rm -rf` of a shot was final, and a consistent backup needed every server stopped. A snapshot must be taken in under a second whatever the number of files,
be of one moment on all shards, hold all that was synced or closed, and cost the night 5% at most.

## Where old values live
A value that a snapshot needs moves to a **past key** in its own directory's pages, in the same change that replaces it. So the log, replay, precopy, moves and write-back did not change.

| Option | Why not |
|---|---|
| Copy pages on write | Write-back takes 16 leaves a turn, so the store never has a consistent tree |
| No stamps: on a key's first change in an era, save what it was | Each create would save "absent" for its name, inode and extents, and each change would have to read a leaf of past keys to see whether it is the first |
| All versions of a key in one value, which keeps keys at 128 bits | Each change reads and rewrites that value, and an inline extent can have 1 MiB |
| Sort past keys by era, then by key | Pruning is a range, but a read seeks once for each later era |

So each inode, name and extent ends with the era in which it was written: two bytes at first, and none in a volume without snapshots. `Draft::seal` does that, and the commit asserts that it has run.

**Backlogs.** A large truncate hides extents behind cuts, which are state and not keys. The first design kept a copy of them as a live key, so that it would have versions. That would have changed
every such truncate, also outside volumes, and missed a backlog from before the upgrade. A shard has 1,024 backlogs at most and usually none, so it writes their cuts as past keys when it ends the era.

## What keeps a block
The first design searched a window's live, hidden and past extents whenever a block was condemned, and left the block to the daily sweep if the budget ran out. That reads past leaves while a writer waits, and leaks.

A block is in use for one unbroken run of eras, because a new extent of an old block only ever replaces another extent of it. So an extent's stamp also carries the era of its block's first use.
When the block is condemned, either no snapshot lies in that run and it is deleted at once, or it gets a past key of its own and is deleted with that. Nothing is searched, and `FindGarbage` makes one more seek for each block.

A block whose check was deferred to a backlog has lost that era, and counts as old. It stays until all older snapshots are gone. While a file has a backlog or is being reaped, `FindGarbage` finds none of its blocks.

## One moment
`cores/shard/src/snapshots/mod.rs` has the steps, and `testing/model/src/snapshots.rs` shows that each of seven rules is needed.

- **The freeze is only advice.** Every edit passes `Context::log`, and one that a snapshot could notice spoils the shard's ticket. So a path that forgets to wait costs an attempt, and never a wrong snapshot.
  The first design relied on parking exports and refusing new prepares.
- **No write to the store lies within the pause.** A shard thaws as it logs the era's end, and only its answer waits for the store.
- **The owner of the volume's top directory leads,** and not the root's. With the names in the table of volumes, each snapshot would send every volume's names to every shard.
- **Eras merge:** an era that either side has given up stays so. Notices and bundles therefore need no order and no revision.
- **`close` commits nothing,** so each shard first has its writers flush: directories, then their new subdirectories, then files. A writer that is silent or cannot flush is counted in the snapshot's `unflushed`.
  Failing instead would mean no snapshot for as long as one of 4,300 clients is dead.
  A silent writer that has shown a program the size of its writes is waited for, as readers wait for it, though for half a write lease at most. The first version passed it, and the simulator saw a size go backward.

## Giving space back
The first design had each shard spill lists of touched directories to the store, and a driver send `Prune` to each. Those lists do not follow moves, so it needed listing, routing, acknowledgements and pacing.

Instead the state lists, for each snapshot, the directories in which it is the newest keeper of something. The list moves with its region, and each shard prunes by itself once it hears of a deletion.
To bound the list, a directory can be replaced in it by its birthplace, which gets a mark for it, as the counts of heads are passed on. A moved directory leaves its marks behind, so its importer looks at it once.

A file that had been removed and not yet reaped when a snapshot was taken is kept with it, although no name leads there.

## H214: attempts starved
The first version only froze changes, and trusted retries for the rest. 2,500 seeds of the simulator agreed, since it demands no speed of a snapshot. The independent check moves four regions a second
and keeps renames waiting a second for cached names. There only 2 of about 8 snapshots were taken, and one failed after 28.8 s with no fault.

A longer freeze would have stopped all changes for as long as the slowest rename. Instead moves wait from the flush on, and a new step, the drain, begins no transaction and aborts those that wait for a reader.
Their clients try again. Other changes go on meanwhile. A transaction that outlasts a drain is remembered, and nothing is made to wait again until it has ended.

`baton-check run --snapshots --faults none --seconds 40` then took 16 of 16: thirteen in 0.4 to 1.0 s, and the others in 1.1, 1.3 and 3.7 s. The machine's load was near 200, and an `fsync` took up to 2.8 s.

## fsck
Walking each snapshot would take the files times the snapshots. Summing names against inodes for each snapshot fails on a busy directory, since a value that is replaced between two excerpts is met twice.
So `fsck` checks each kept version once, against the newest snapshot that spans it. A hidden extent, or one of a removed file, can be kept after its block has rightly gone, so a missing block counts only if the shard shows it in some snapshot.

## Figures
Four servers on four cores of a busy machine, with the store in memory. A volume was filled by `baton bench rate --files 500000 --prepare`, and with 20 files of 10 MiB.

| | |
|---|---|
| `baton snapshot create`, empty | 36 ms |
| The same, full | 70 ms with the 20 files just closed, then 36 to 44 ms |
| Pages before and after `baton rm` of all | 4.5 MB, 21.0 MB. Past keys are compressed, but not packed as live ones are |
| `find` in the snapshot, through a mount | 5.6 s |
| Blocks and pages, 8 s after the snapshots were deleted | none, 6.5 MB |
| After 16 s | none, 6 kB |

The night with 100 clients, one run for each seed. The noise is larger than the 5% that it should show.

| | Task p99, ms | Servers' CPU, s | Store writes for a task |
|---|---|---|---|
| 10 s, plain directory | 77, 141, 75 | 4.62, 5.07, 4.25 | 17.7, 18.0, 17.5 |
| 10 s, volume with a quota | 76, 112, 85 | 5.03, 5.05, 4.65 | 17.8, 17.6, 17.6 |
| 20 s, volume with a quota | 181, 63 | 7.82, 7.86 | 13.0, 12.2 |
| 20 s, and `--keep 5s=3` | 172, 52 | 7.96, 7.96 | 12.8, 12.1 |
