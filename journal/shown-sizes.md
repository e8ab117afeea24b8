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

## What it gains
One run each, with witnesses and buffered names, a store in memory, and an overloaded machine. The records include heartbeats. The times, and the clone's records, also include other changes between the two commits.

| | 799bf1cb: records | Seconds | baf5ed88: records | Seconds |
|---|--:|--:|--:|--:|
| 1,500 writes of 10 kB, two thirds after an `fstat` or a seek to the end | 1,015 | 0.74 | 12 | 0.18 |
| `maketx` of 1,024 × 1,024 pixels, which took 0.57 and 0.67 s on a tmpfs | 371 | 1.29 | 12 | 0.82 |
| `git clone` of 1,390 files, and a sync | 3,044 | 3.48 | 1,156 | 2.06 |

## What it costs
If a mount dies within about a second of showing a buffered size, others wait up to a write lease for that file, where they waited a read lease. So does an `ls -l` of its directory.
Both checks under faults now allow that wait, and only after such a look.
A mark that witnesses have answered can be lost with three servers, as a name can. Its writer does not ask again until it has flushed all.

## Later
This let a shown size go back at an expiry. [U6](bugs/U6-shown-size-goes-back.md) brought the commit back, and gave the mark another meaning.
