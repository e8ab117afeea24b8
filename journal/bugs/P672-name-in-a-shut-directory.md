# P672: a volume's name was refused in a working directory that could not be searched

**Found by** an independent test of the fix of [L540](L540-namesake-of-a-volume.md).

**Cause.** The name was followed as a path too, and that failed. This was a regression.

**Fix.** A path that the user may not follow leaves only the name.

**Test.** `volume_is_named_in_a_directory_that_cannot_be_searched`.
