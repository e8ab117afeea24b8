# A writer that looks at its own size (H201)

## The problem
Since [W5](bugs/W5-size-of-a-paused-writer.md), a `stat` or a seek to the end committed the file's buffered writes first, because other mounts pass a silent writer and would then show less.
`git` does that for each file, and libtiff for each tile: 200 writes with an `fstat` after each took 200 log records.

## Options
| Option | Verdict |
|---|---|
| Show the size and promise nothing | Narrows promise 3 |
| Readers always wait for a silent writer | Free for writers, but every dead task's log would hold its readers for a write lease |
| Log a mark in the hold, which lasts as long as the right to buffer | One request for each file, but a writer that has looked once holds readers up long after it has flushed |
| *Chosen:* the same, but a flush that leaves nothing behind ends the mark | One request between two such flushes, which witnesses can answer |

The mark (`Op::Show`, `Edit::Shown`) moves and replays with its hold. While it stands, other mounts' reads and `stat`s of the file wait for its writer until that flushes or expires, and fail in the usual time if the store refuses the log.
Below level 14, and for writes that are kept or recalled, the writer commits as before.

A buffered create has no hold at the shard yet, so `git` would wait two round trips for each file. Once a mount has needed a mark on such a file, its next buffered creates ask for the mark themselves, until one is flushed without anybody having looked.
That one file is marked in vain, for a second at most.

## What it costs
If a mount dies within about a second of showing a buffered size, others wait up to a write lease for that file, where they waited a read lease. So does an `ls -l` of its directory.
