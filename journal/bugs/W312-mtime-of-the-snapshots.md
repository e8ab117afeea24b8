# W312: the mtime of `.snapshot` differs between mounts, and stands still

## How it showed
It went back from one mount to the next, and did not move with a new snapshot. An independent test of a studio's daily work found it.

## Cause
`SnapshotTree::entrance` took the time of each mount's first lookup.

## Fix
The time follows from the list: that of the newest snapshot, and a nanosecond for each place that is free. So all mounts agree, and it rises with each new snapshot and each deletion of an older one.

## Cost
Linux may not cache those attributes, so each path through `.snapshot` also asks for the list.

## What that left
Deleting the newest snapshot takes the time back, and with none it is 1970. Only a stored time of the catalog's last change would mend that. The present time differs with each mount's clock.

No function of the list can do it. Once a snapshot has been taken and deleted, the shard's answer is what it was before, so a new mount must show the time from before. That is earlier than the one in between, unless the time stands still.
A mount that remembered its highest time would differ from a new one, which was the first symptom. A deletion could touch the volume's top directory, and `.snapshot` follow that, but the top's times would then move without a change of its own. We built neither.

## The stored time
From level 16 on, a catalog has a history with the time of its last change. Each snapshot and each deletion raises that from what was shown before, so the upgrade moves nothing back. A mount asks for that time alone, and no longer for the list.
The history also names the snapshots of the schedule's current periods that were deleted by hand, which the schedule then does not take again (W1204). Below level 16 both bugs remain, since there is nowhere to store either.

## Tests
The cases of W312 in `snapshots/catalogs.py`.
