# P4533: after a mend, new snapshots lacked a file that the mirror had

**Found by** an independent test of mirrors. The source had lost a block that was copied long before. After a mend of an older snapshot every run failed, and the newest snapshot lacked the file.

**Cause.** That of [H4532](H4532-late-copy-stops-a-mirror.md): the next copy read all newer files from the source again.

**Rule.** A run reads only what has changed.

**Fix.** That of H4532.

**Cost.** None of its own.

**Test.** `testing/cases/play P4533`.
