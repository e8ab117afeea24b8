# P4526: `--give-up NAME` took the wrong snapshot if the name had been used again

**Found by** an independent test of mirrors. The error named @nightly, and `--give-up nightly` changed nothing.

**Cause.** The name meant the newest snapshot that had it, as for `restore`.

**Rule.** An option means the snapshot that it would change.

**Fix.** `--give-up` chooses among those that lack files, and `--release` among those that are held. If several fit, it refuses and shows their times.

**Cost.** None.

**Test.** `testing/cases/play P4526`.
