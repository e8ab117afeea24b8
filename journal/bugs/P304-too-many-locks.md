# P304: the 4,097th lock on a file gave `EFBIG`

## How it showed
An independent test of a studio's programs found it.

## Cause
A shard keeps at most 4,096 locks for one mount and file, since they are logged as one value. It refuses more as too large, and the mount passed that on as it would for a write.

## Fix
The mount answers `ENOLCK`, as POSIX says, also for an unlock that would split a range. The manual has the limit.

## Cost
None.

## Tests
`too_many_record_locks_give_efbig`.
