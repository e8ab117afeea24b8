# L3302: a mirrored snapshot that lacked a file was never mended

**Found by** an independent test of backups. A block was away during one run. After its repair three runs succeeded, and no snapshot of the mirror had that version of the file.

**Cause.** A lost file was tried again only into the next snapshot, and nothing ever replaced a kept one.

**Rule.** Success is a fact about the target. [The design](../whole-mirrors.md) has the options.

**Fix.** Each run reads the lost pieces from the source again. If a file is back, it copies the snapshot once more, and the new copy replaces the old only if it has every file that the old one has. The mirror leaves up to 64 of its own lacking snapshots in the volume for that.

**Cost.** A mend walks all inodes of one snapshot. The bytes in which that differs from the newest are stored twice.

**Test.** `testing/cases/play L3302`. `l3302_` in `tools/mirror/src/plan.rs`.
