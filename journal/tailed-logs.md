# A log that another mount follows

## The problem
Since [W4](bugs/W4-unsynced-appends.md), every write to a file that was open elsewhere was committed, and then waited for the other mounts to catch up. That is two writes to the store in a row and three round trips, for each line.
The render night follows one log in eight, and those tasks were its slowest.

## Options
| Option | Verdict |
|---|---|
| Buffer as if nobody had the file open | `sendfile` and mappings lag by a second, which narrows promise 2 |
| Send the followers each new size | Two round trips for each line, and `FIONREAD` shows a size that the writer's death takes back ([W7](bugs/W7-size-of-kept-writes.md)) |
| The follower shuts the file's gate, and says whether the file is mapped | It cannot know: `mmap` sends no request. And `mapping_of_an_append_gets_sigbus` maps the file only after the write |
| *Chosen:* the follower shuts the file's gate and drops its pages, and only a write that begins a new page goes through | Every call comes to the gate, and every touch of a mapping is a fetch. Both have the writer flush, so nothing is missed, mapped or not, and only committed sizes are shown |

## The rule
Before a buffered write returns, its writer has the followers **warned** (`Op::Warn`), unless they still are. A warning is spent by the next `FlushRequest`, since a follower can learn nothing of the file without causing one.
It also ends after a read lease, since the shard then lets a reader pass a silent writer. So a writer pays two round trips for each read of a follower, and a commit for each 4 KiB.

A follower catches up instead, which costs the writer a commit as before, in three cases. It has the file open for writing, and an append would take its offset from the old size. The file may have lost its last name, and so can have [no gate of its own](read-gate.md#a-gate-for-one-file).
Or a copy from it has had to begin again, and would do so for ever beside a busy writer. The shard does the same for 64 followers or more.

## What it gains
400 lines of 96 bytes, of which another mount read every twentieth, took 38 log records where they had taken 405. The mean write took 0.09 ms for 1.09, and the median 0.01 for 1.06.
That is one run each, of 799bf1cb and baf5ed88, with a store in memory on an overloaded machine. The records are this change's alone, and the times include other work on the mount. We have not timed the night with this change by itself.

## What went wrong
At first a warning went on waiting for a frozen session that had stopped being a watcher. A write and its sync then took two read leases, which `trap_14_new_readers_starve_the_writer` caught.

## What it costs
Each read of a follower goes through the gate, until the file is closed. Its `FIONREAD` and `AT_STATX_DONT_SYNC` can lag an unsynced write by under 4 KiB. And a small write to such a file is now kept, and no longer fails, if the store refuses it.
