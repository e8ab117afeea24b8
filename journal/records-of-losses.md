# Who knows of a dead mount's losses (W209)

## The problem
A frame was written and closed, and its mount was killed. The file had no bytes. After a remount `baton losses` said that no write was lost, since only the dead process had known.
`baton status` later warned of a session's number, in one server's memory, and said that programs had been given errors. None had.

## What can be known
A server cannot know what a dead mount had buffered, only that it had the right to. An idle writer gives that up after two read leases, so the doubt is limited to files that were written in the last four seconds.
So there are three states: `silent` until the hold ends, `doubtful` from then on, and `lost` if the mount lives to say so. A mount that lives also withdraws the doubts that it knows to be groundless.

## Where to keep it
None of these was measured; they were judged by what survives.

| Option | Why not |
|---|---|
| A file on the mount's machine | Other machines cannot ask it, it dies with the machine, and each write would have to note itself |
| The server's memory | A takeover or a restart forgets |
| Objects of their own in the store | The hold could end and its server die before the object was written |
| An attribute of the file | Listing the losses would take a walk of the tree |
| **An edit in the change that ends the hold** | Chosen. It follows moves and takeovers as holds do, and needs level 13 |

The mount's name must be logged too, since a power cut can take mount and server together. That is one edit for each session and shard, with its first right to buffer.

## Cost
Records last until the file is emptied or removed, or somebody acknowledges them, so a killed mount leaves a warning behind. A shard keeps 32,768, and then one for each subtree.
At level 12 nothing is recorded, and `baton losses` says that instead of saying that nothing is lost.

## Tests
The cases in `mounts/losses.py`, and the shard's `losses.rs`. The overflow has no test.
