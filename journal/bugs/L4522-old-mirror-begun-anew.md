# L4522: a mirror of release 0.3.0 was begun anew under its unmounted disk

**Found by** an independent test of mirrors. The first run after the upgrade came without the disk, and exited with 0. The real mirror was then refused.

**Cause.** Only marked snapshots counted as evidence of a mirror, and 0.3.0 made no marks.

**Rule.** Where a mirror may have been, no other is begun in silence.

**Fix.** An unmarked `mirror-ID-NUMBER` tells of a mirror at an unknown place, until that mirror has made a mark. Meanwhile a new one takes `--new`. An id that reads as a date of this century does not count, since people write such names, and one real id in 100,000 does.

**Cost.** One `--new` for a further mirror until the old one has run. A mirror of 0.3.0 that took no snapshots has left no evidence.

**Test.** `testing/cases/play L4522`.
