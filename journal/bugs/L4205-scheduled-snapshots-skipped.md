# L4205: `mirror` skipped all scheduled snapshots once the oldest had expired during a whole copy

**Found by** an independent test of the operator's tools. Both runs succeeded, and the mirror lacked six snapshots that the volume still had.

**Cause.** A whole copy that has outlasted one scheduled snapshot goes on with one that lasts. Nothing older than the newest copy was ever copied afterwards.

**Rule.** A run succeeds only if the mirror has every snapshot that it should keep.

**Fix.** The jump stays, but the skipped ones are still owed, and the same run copies them out of order. [The design](../whole-mirrors.md) has more.

**Cost.** One more walk of all inodes. The bytes in which those differ from the newest may be stored twice.

**Test.** `testing/cases/play L4205`. With 200 files it passed on the old code too, probably because the walk had ended before the deletion, so it has 600.
