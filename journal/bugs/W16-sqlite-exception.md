# W16: the exception for SQLite hid other programs' losses

## How it showed
`fsync` of `store-wal` succeeded although it lacked a lost write, because the mount had an `fcntl` lock on `store`, which was no database.

## Cause
The exception looked only at the names and the lock.

## Fix
The locked file must begin as a SQLite database does, or else the journal as one of SQLite's. The second is for a database whose first transaction was cut short.

## Cost
One or two short reads, in a sync that would otherwise fail. An encrypted database's write-ahead log no longer has the exception.

## Tests
The case `fsync_hides_a_loss_beside_any_locked_file`.
