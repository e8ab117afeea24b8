# H1625: a read waited up to a second more for a dead writer

## How it showed
In a fifth of the simulator's seeds, after a takeover that was followed at once by a resignation.

## Cause
We first suspected that the last of three servers took itself for deaf. The trace showed otherwise: the read ended at the first tick after a message from the shard that had once exported the directory.

A successor excused every buffering writer that was not yet silent, in case it had come with a move and had not been told. That excuse lasts until the exporter is next heard from, which is once a second.
This writer was a few milliseconds short of silent, and had taken its hold long after the move.

## Fix
Only a hold that has come with a move is excused. The log and the checkpoints say which those are.

## Test
`nor_does_a_resignation_just_after_a_takeover` is no longer allowed to fail, and its bound is 100 ms where it was 500.
