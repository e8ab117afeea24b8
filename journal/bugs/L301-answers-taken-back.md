# L301: an answered rename was lost, and the next `O_TRUNC` destroyed a synced file

U2, L310 and W203 had the same cause.

## How it showed
An independent check of the promises found it. A program ran `mv f f.1`, all servers lost power, and its next `open` of `f` with `O_TRUNC` waited through the outage. The rename was gone by then, so the call emptied the synced file.
A review of the design showed two mounts winning one `O_EXCL`, also when three of seven servers merely paused (U2). An `fsync` of a directory vouched for a name that was lost (L310), and a directory came back that Linux had given up (W203).

## Cause
A shard answered changes of names and attributes once two witnesses had them in memory. Programs build on an answer at once, and nothing that they do next can be called back.

## Fix
No answer leaves before the store has it. Witnesses are deleted. We weighed two other ways, and built neither:

- *Off by default.* The option would keep the bug.
- *Stop a mount that has lost an answer.* Other mounts that had seen the change act on it too, and so do machines that were only told of it.

What is left serves a store or a cluster of release 0.2.0. If a log names witnesses, a successor waits for their deposit, puts it into its fence, and tells old clients what was kept (`cores/shard/src/log/deposit.rs`).
It no longer seals the witnesses. So if an old server is killed and its witnesses cannot write for a read lease in which the successor can, answers are lost and reported. `baton witnesses off` before the upgrade rules that out.

## Cost
Every change waits for a write to the store, and feels each of its stalls. [U10](U10-buffered-names.md) has figures. Taking over from a killed server of 0.2.0 takes about a read lease longer.

## Tests
The cases in `names/answered.py` and `removed_directory_comes_back_after_a_power_cut`, all of which fail on 0.2.1. `stored_answers.rs` takes the store away under nine kinds of change, and the simulator's `answers.rs` kills everybody after eight.
The stores in `old_stores.rs` were killed with a change that only a deposit has. The simulator and both checks of the promises no longer excuse any answer that is taken back.

With other timing, the simulator's audit of volumes failed in one seed. The audit was at fault: the freeing of a hole ended between its `stat` and its sum. It now counts again, and fails if nothing has moved.
