# P473: files of a killed import stay doubtful after they have been verified (open)

**Found by** an independent test of the fixes to `rm` and `import`.


**How it shows.** After a killed import has been completed with `--checksum`, `baton losses` still lists some files as doubtful. Their bytes are right.

**Cause, from reading.** A file gets its real name while the import still holds it for writing, because the lock is part of that hold. Only a part that is taken over has its records ended.

**Why it is open.** No fix has been tried. Ending the records of every file that equals its source would also end that of a user whose write to it was lost. The import should give up its right to write before the rename.

**Test.** `verified_files_of_a_killed_import_stay_doubtful`, which is expected to fail.
