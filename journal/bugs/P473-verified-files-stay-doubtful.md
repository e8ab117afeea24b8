# P473: files of a killed import stayed doubtful after they had been verified

**Found by** an independent test of the fixes to `rm` and `import`.

**How it showed.** After a killed import had been completed with `--checksum`, `baton losses` still listed some files as doubtful. Their bytes were right.

**Cause.** A file got its real name while the import still held it for writing, because the lock is part of that hold.

**Fix.** The import closes the file once it has left its part's name, which is all that the lock guards.

**Turned down.** Ending the records of every file that equals its source would also end that of a user whose write to it was lost.

**Test.** `verified_files_of_a_killed_import_stay_doubtful`.
