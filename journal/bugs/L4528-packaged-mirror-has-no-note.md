# L4528: the packaged mirror had no note, and did not say so

**Found by** an independent test of mirrors. The volume's snapshots were deleted and the disk was away, and a run began anew.

**Cause.** The unit had no `StateDirectory=`, and a run that could not write its note warned only with `--no-snapshot`.

**Rule.** Where a mirror has been, no other is begun.

**Fix.** The unit has a state directory, and every run that cannot write its note says so.

**Cost.** None.

**Test.** `testing/cases/play L4528`. It shows the warning.
