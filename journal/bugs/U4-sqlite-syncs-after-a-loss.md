# U4: a SQLite file's sync succeeded though writes were lost

## How it showed
A review of the design read it in the manual, and then showed it: a row that was committed with `synchronous=off` was lost with its mount's lease. Any program that then took a record lock on the database could sync it.

## Cause
It was built that way. SQLite recovers by syncing its journal as it finds it, so `File::sync` had an exception for files that looked like SQLite's by their names, headers and locks. [W16](W16-sqlite-exception.md) had narrowed it once.

## Fix
The exception is deleted, with all that tracked which losses were made under locks. No sync succeeds while its file lacks a lost write.

We weighed keeping both, by buffering nothing under a record lock, so that SQLite has nothing to lose. Its journal and its log are not the locked file, so that needs either a guess from names again, or a whole mount that writes through for as long as any daemon locks a pid file.

## Cost
After an expiry that has cost it writes, SQLite on that mount can report a disk I/O error until `baton losses --acknowledge`. Other mounts recover the database by themselves, as before. Plain use pays nothing.

## Tests
The case `fsync_of_a_locked_database_hides_a_lost_write`. Two tests demanded the exception, and now demand the error, and the recovery after the acknowledgement.
The check's load acknowledges a database's losses before it starts SQLite. Its judge is unchanged.
