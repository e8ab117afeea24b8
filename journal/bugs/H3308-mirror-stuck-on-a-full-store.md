# H3308: a mirror whose store had filled once stayed stuck

**Found by** an independent test of backups. A scratch file did not fit. After its removal every run still failed.

**Cause.** Each run first finished the snapshot that had the file.

**Rule.** One snapshot that does not fit must not keep newer ones out, and the run must still tell of it.

**Fix.** When the store is full and a newer snapshot is to come, the run frees what it has copied and goes on with that. Its own old snapshot is deleted. Any other is noted in the head as missing, which fails the run and `--verify`.

**Cost.** While the volume is too large for the store, every run copies until the store is full again.

**Test.** `testing/cases/play H3308`.

**Other options.** Giving up at the first refusal would throw away a long first copy that only needs a little more room. So the newest snapshot's part stays until the next run has tried it.
