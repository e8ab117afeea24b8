# Bounded work

## The problem
A shard is one thread, so whatever one request does in one turn, every other client waits for. Two ordinary calls showed it. Rewriting
a sparse file of 370,000 extents aborted the server, because each extent of a flush stepped over all the tombstones that the truncate had
left. Truncating a file of 3 million extents made one draft and one log record, which RADOS refused and the shard sent again for ever.

Reading the code gave more of the kind: `rmdir` and `readdir` across the tombstones of removed names, the listing of a directory that holds
a huge file, the collector's search for unused blocks, compaction of a window with a million extents, write-back of one leaf with any number
of new keys, the loop that ran all woken work at once, the walks over all holds and orphans, and on the client `SEEK_DATA`, which copied
4,096 extents to look at the first.

## What we chose
**One budget.** Every scan charges each key to the shard's `Budget` (65,536 keys), and a debug assertion fails if one piece of work spends
more than twice that. So a new loop that ignores the budget fails in the simulator, whose budgets are as small as 8. Requests and background
jobs each have one budget a turn, and work that was not tried goes first in the next.

**Cuts and layers.** A truncate, punch or write removes what half a budget allows. For the rest it logs a *cut*: that range is read and
written in a new, empty layer of keys from now on. The change is one small edit, so it is atomic across moves and takeovers like any other.
The background *folds* one cut at a time: it removes what is hidden and moves the newer extents down. The layer is the top four bits of an
extent's key, so pages did not change. Extents are moved as opaque values and every block leaves a file through one function, which is
where a block's hash and a snapshot's claim on it will go.

**Gaps.** A scan that crosses eight tombstones in a row records the range as empty, and later scans jump over it. If tombstones use up the
budget, the work waits a turn and gets further the next time. No caller knows of this, and it serves names and extents alike.

**Records in parts.** A group commit of more than 4 MiB is encoded once and spread over several records, and replay applies it only if the
last part is there. That bounds a record whatever is in it, a large import included, so no edit needs a limit of its own.

**Pacing.** Bulk work (folds, reaping, large flushes and compactions) waits while its directory has an eighth of the dirty limit or the log is
8,192 edits behind. It therefore never reaches the limits at which everybody waits, and checkpoints stay small.

## What we did not choose
None of these was built; the first is costed from the figures below.
- *Finish the removal in steps before replying, with the file locked.* `st_blocks` would always be exact, and there would be no layers. But
  the call, and every other call on the file, would take as long as the freeing does: 14 s at 10 million extents, against 0.13 s, and
  against a promised bound of 4 s. We accept instead that `st_blocks` is too high until the freeing is done.
- *A birth version in each extent, with dead ranges as a mask.* A read in a dead range would have to step over the dead extents to find a live one.
- *A count of extents for each block.* It would make the search for garbage trivial, and add a key to every small file.
- *Waiting for write-back to clear tombstones.* Reads would then hang on a full store.

## What it gives
    scripts/bench --servers 3 --mounts 0 extents --extents 10000000
    scripts/bench --servers 3 --mounts 0 --on rados extents --extents 3000000 --depth 22
    scripts/bench --servers 3 --mounts 0 extents --extents 2000000 --stride 2

One run each, on 32 cores with a load average of about 130 from other work, with the shard as of 4966dc6. Each cell has the time that the
phase took, and the longest `fsync` of another client in the same directory.

| | 10 million, directory | 3 million, 22 deep, RADOS | 2 million in one window |
|---|---:|---:|---:|
| build | 59 s, 202 ms | 23 s, 101 ms | 12 s, 164 ms |
| seek to every extent | 24 s, 170 ms | 7.7 s, 133 ms | 16 s, 161 ms |
| truncate to nothing and rewrite | 48 s, 135 ms | 27 s, 126 ms | 18 s, 132 ms |
| punch | 0.07 s, 9 ms | 0.04 s, 31 ms | 0.11 s, 43 ms |
| freeing after it | 13 s, 214 ms | 7.8 s, 75 ms | 2.7 s, 63 ms |
| truncate | 0.13 s, 39 ms | 0.05 s, 31 ms | 0.07 s, 32 ms |
| freeing after it | 14 s, 211 ms | 5.5 s, 58 ms | 2.5 s, 39 ms |
| remove, with the 22 s for which an orphan is kept | 44 s, 143 ms | 32 s, 203 ms | 28 s, 79 ms |

## Work that is done in one turn
A checkpoint and a move must each see one state, so they are not cut into steps. What they pass over is bounded instead. Dirty keys always were, and now so are holds and locks,
for a shard and for each session, and so are the leaves of one directory.

    cargo test -p baton-shard --lib longest_turns -- --ignored --nocapture

This is one run of the debug build, on 32 cores with a load average of 175, with 524,288 holds and 48 MiB of dirty keys in one directory. We have no figure for a release build.

| Checkpoint (36 MB) | Eviction | Export | Encoding the bundle | Import | A head of 65,536 leaves |
|---:|---:|---:|---:|---:|---:|
| 230 ms | 40 ms | 333 ms | 167 ms | 654 ms | 9 ms |

A move reads and sends no clean page, so the number of names in a directory adds nothing to it.

## The newest cut first
We first folded the oldest cut, into the base layer. A program that truncates a huge file and then rewrites it again and again used up its 14 layers, and then waited for all of the
old extents. Now the newest cut is folded into whatever lies below it. That cut hides only what was written since the one before, and freeing is about three times as fast as writing.
The price is that an extent can be moved down more than once. The benchmark was run before this change, but with one cut the two orders are the same.

## Wrong guesses
The simulator found all of these as late calls, the worst of 90 s, and none as a wrong answer.
- Once a flush had spent its budget, each further extent made a cut, even over a hole. We blamed the pacing first, and removing half of it
  changed nothing. Now each range of a request brings a small allowance, so a plain overwrite never makes a cut.
- A new cut took the layer above the highest beneath it. The numbers then only rose, and a change that found none left waited for the whole
  backlog. Now it takes any layer that is unused in its range, and waits only until one is free.
- Every step of a fold searched its window again for the block that it had touched. Now the searches of one window are joined, and cuts go
  first. A minimum size for a step also hid both faults, and we removed it once their causes were known.
- Each step of a fold logs the file's whole backlog, and the pacing counted edits and not bytes. A reply then waited behind a group of many
  parts, which were appended one at a time. Now bulk work also waits while a full record is queued, and the parts overlap.
