# P4531: a copy of a mirror deleted the snapshot that the original needed for its mend

**Found by** an independent test of mirrors. A second mirror was seeded with `cp -a` while a snapshot lacked a file. The original could then never be mended.

**Cause.** Every snapshot in the copied head counted as its own, though the mark named another place.

**Rule.** A mirror deletes nothing that another still needs for its files.

**Fix.** Of the snapshots of another place, a mirror inherits only its whole newest one, and one that it is copying for the first time.

**Cost.** A mirror that is moved while it lacks files leaves those snapshots in the volume.

**Test.** `testing/cases/play P4531`.

**Other options.** Inheriting none would leave a snapshot in the volume after every move.
