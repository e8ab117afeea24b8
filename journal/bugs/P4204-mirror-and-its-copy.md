# P4204: a mirror and a copy of it deleted each other's snapshots

**Found by** an independent test of the operator's tools. A second site was seeded with `cp -a`. Every later run of either read the whole volume.

**Cause.** A mirror knew its snapshots by its id, which a copy shares.

**Rule.** A run deletes only the snapshots that its own mirror has taken.

**Fix.** The mark in a snapshot's name has the place too. One of another place is a mirror's own only if its head names it, as after a move.

**Cost.** The two share the snapshot from before the copy. The one that runs second finds it gone, and reads every inode once.

**Test.** `testing/cases/play P4204`.
