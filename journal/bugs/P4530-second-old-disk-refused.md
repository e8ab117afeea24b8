# P4530: the second of two disks of release 0.3.0 was refused

**Found by** an independent test of mirrors. Two disks took turns at one URL. After a run with the first, the second was said to have gone.

**Cause.** That of [L4522](L4522-old-mirror-begun-anew.md).

**Rule.** Mirrors of 0.3.0 go on.

**Fix.** A mirror is also known by its unmarked snapshot in the volume.

**Cost.** A stray mirror that 0.3.0 began under a mountpoint passes for such a disk, until its snapshot is deleted.

**Test.** `testing/cases/play P4530`.
