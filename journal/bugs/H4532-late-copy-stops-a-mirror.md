# H4532: one snapshot that was copied late stopped a mirror with a half-full disk

**Found by** an independent test of mirrors. After a mend of an early snapshot, every run failed with "does not fit" at 56% of the disk. A plain upgrade did the same, if the volume had an old snapshot of another mirror.

**Cause.** The late copy became the end of the chain. The next snapshot was made from it, and so stored again all that was newer.

**Rule.** A new snapshot is made from the newest one that the mirror has.

**Fix.** A late copy is a fork, from which nothing is made. [Mirrors that are whole](../whole-mirrors.md#forks) has the design and the other options.

**Cost.** A fork keeps the objects of its stem until it expires itself. The notes of version 3 have new fields.

**Test.** `testing/cases/play H4532`. `h4532_` in `tools/mirror/src/tests.rs` compares the store with a model.
