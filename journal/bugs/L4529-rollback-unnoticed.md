# L4529: after a rollback without `adopt`, a snapshot expired with the last copy of its files

**Found by** an independent test of mirrors. The cluster's disk was put back, and another mirror ran first, which used the eras again and deleted those snapshots.

**Cause.** Only a living snapshot with an era that was used again showed a rollback.

**Rule.** Nothing drops the last copy.

**Fix.** A source has also gone back if it lacks the mirror's newest snapshot and has an earlier one with the same mark. That is checked when the head is claimed, before the run deletes the earlier one.

**Cost.** An operator who deletes only the newest of several such snapshots gets holds too. A rollback to before the mirror's first run, or under `--no-snapshot`, is still noticed only by the eras.

**Test.** `l4529_` in `tools/mirror/src/plan.rs`.
