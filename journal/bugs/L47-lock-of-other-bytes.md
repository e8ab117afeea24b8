# L47: a lock of other bytes stood in for a lost one

## How it showed
A program locked one byte of a file for each job. It lost the lock of one job in an expiry, took that of the next, and could then overwrite what the first lock's next holder had synced.

## Cause
[L9's fix](L9-lost-locks.md) let a process go on once it had any new lock on the file.

## Fix
The new lock must overlap the lost one.

## Cost
Such a program changes nothing until it has given the lost lock up, or taken it again.

## Tests
The case `lock_of_other_bytes_stands_in_for_a_lost_one`.
