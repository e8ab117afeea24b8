# W3301: `mirror` succeeded although a snapshot that it had copied lacked a file

**Found by** an independent test of backups. A block that only an older snapshot had was lost. The run exited with 0, and `restore --verify` called the mirror sound.

**Cause.** The run was judged by the newest snapshot alone, and `--verify` only by the hashes of objects.

**Rule.** Success is a fact about the target. [The design](../whole-mirrors.md) has the options.

**Fix.** `Head::shortfalls` looks at every kept snapshot. The run, `--verify`, `/health` and the metrics all ask it. `--give-up` is the way out for an operator.

**Cost.** With `--keep all`, replacing or removing the file no longer ends the failures, since the snapshots that lack it are still kept.

**Test.** `testing/cases/play W3301`.
