# W3303: `mirror` succeeded with nothing copied

**Found by** an independent test of backups. Its snapshot was deleted while it copied. It printed "Copied 0 snapshots" and exited with 0.

**Cause.** The run passed over any snapshot that had gone, and never asked whether its own had arrived.

**Rule.** Success is a fact about the target. [The design](../whole-mirrors.md) has the options.

**Fix.** A run must have copied a snapshot whose era is no older than its own. Otherwise it takes another, up to three, and then fails.

**Cost.** None.

**Test.** `testing/cases/play W3303`.
