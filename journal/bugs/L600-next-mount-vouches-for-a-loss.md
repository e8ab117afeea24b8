# L600. The next mount synced and published a file that lacked its writes

## How it showed
An independent test of the core found it. A script wrote `scene.new` and closed it, and its mount was killed and started again. `sync scene.new && sync -f . && mv scene.new scene` then succeeded, and put an empty file in place of the synced one.

## Cause
Only the mount's process knew what it had not stored. The crash of a local disk ends all programs, and that of a mount does not.

## Fix
**A write that has returned is either stored or in its mount's will,** a file in `/run/baton`. The next mount of that volume at that path takes what the will lists for incomplete.
Such a loss is mended as any other. It also ends with its shard's record, so a frame that is rendered again or acknowledged on another node frees this one.

While the earlier mount lives, detached or frozen, a sync or rename first looks at each file of its will that the call covers. That mount then flushes, or its shard lists it as silent, and only then is the file inherited.

| Option | Why not |
|---|---|
| Ask the shard at each sync | A round trip for each `fsync`, and one to every shard for `syncfs` |
| Take over the shards' records with the mount's name | They list what could be buffered, synced files too, and outlive a reboot. So nearly every crash or power cut would fail its node's `syncfs` until a person came. A mount could also sync nothing until every shard had answered |
| **A will** | Chosen. It lists no synced file, and goes when the programs do |

The first two were not built.

## Cost
One `pwrite` to `/run` for each buffered write that widens its file's unstored range, and one when the file is stored. We did not measure that. Syncs ask nothing more unless there is something to inherit.
A mount that cannot write there commits each write before it returns. A remount no longer ends a loss.

## What is left
- A mount with another `/run/baton`, as in a new container that does not bind it, inherits nothing. Nor does one at another path.
- A will has one range for each file, and keeps a file for up to half a second after a write-back that nobody waited for. So the heir can refuse too much, as it does if a frozen mount wakes and stores after all.
- A shard with 32,768 records makes none for further files, and the heir takes that for a record which has ended. Only its first `syncfs` fails then.

## Tests
The cases in `mounts/inheritance.py`, and the unit test in `will.rs`.
The two fault checks judge each life of a mount by itself. They now remove its will before the next, as a reboot would, so their judges concede nothing new, and they do not cover inheritance.

`inherited_loss_stays_acknowledged_through_another_crash` failed once in 13 runs on an overloaded machine. It had not checked that `baton losses` succeeded, and now waits for that before the crash. We have not confirmed that this was the cause.

In one of 120 runs of these cases, the set-up took a killed mount for running for 30 s. The harness would have said so of another node's thread that had been given the same number, and now rules that out. We have not shown that this was the cause.

An independent check under faults (seed 17001) condemned seven calls for failing. Those that it printed were `syncfs` calls that gave `EIO` on the successor of a mount which was killed while the store stalled. That fits this fix, which that judge does not allow for. We have not checked each against the writes that were lost.

A shard with no room for another record of a loss now says that it cannot vouch for a file, so the inherited loss stays (`a_file_whose_loss_had_no_room_for_a_record_does_not_pass_for_whole`).
Two cases cover inheritance among moves and crashes of servers. A mount at another path has a case that is expected to fail, as have [stores into mappings](L800-mapped-stores-of-the-last-mount.md).
With seed 18401 that check condemned 217 calls. The three that it printed were `syncfs` calls that gave `EIO` after their mount had been deaf for 7 s. That is not traced either.

## The second fix
The file in `/run/baton` is gone, and [the shard records the loss for the machine](../marks.md). That covers other paths, other containers and mappings.
