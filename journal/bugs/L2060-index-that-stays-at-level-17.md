# L2060: after an upgrade from 17 to 18, a running shard's index stayed at 17

## How it showed
A new story of the simulator asks for events at every level. Its audit of levels stopped at an index that was sealed with 17, and whose records needed 18.
Those records have seals of their own, so no older release could have misread them. But the index also lacked its members' notes, which only level 18 stores.
So until the shard's next start, [two old disks](../keepers-as-the-default.md#two-old-disks-l1701) could still lose answered changes unnoticed. We did not stage that loss.

## Cause
The replicated log took its level once, when it was made. A new file system goes from 16 to 18 in one step, and so was not hit.
No random run had shown it, since none that goes through the levels logs anything that needs 18.

## Fix
The rule is that **a shard stores at the highest level that it knows.** It now tells the log its level before each call. Pages, checkpoints and claims already ask at each write.

## Tests
The last two stories of the simulator's `levels.rs`.

## What the same story showed besides
A shard that has yet to hear of level 18 takes part in the transactions of one that has, and seals their steps with 17. A bundle carries its level, and a command does not.
We left that. The superblock has 18 by then, so no older release can run. The story makes no changes in those two seconds, and the audit is as strict as it was.
