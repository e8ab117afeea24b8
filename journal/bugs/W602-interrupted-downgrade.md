# W602. A downgrade that failed with `EINTR` had given the write lock away

An independent test of the core found it. It is fixed.

## How it showed
The holder of a write lock asked for a read lock with `F_SETLKW`, and a handled signal came during the call. The call failed with `EINTR`, so its caller still counted on the write lock, but a reader on another mount had got in.

## Cause
The rule is that a call which fails has changed no lock. The mount dropped the attempt at the signal, and the client undid what the shard had granted. To undo a downgrade is an upgrade, which the shard refused, and nobody heard of that.

## Fix
`File::lock_unless` takes the interruption, and decides where it may end a wait. An attempt that would make an exclusive lock shared is seen through, and the call returns its answer. Every other attempt can be undone, and still ends at once.
The tester proposed seeing every attempt through. Then an alarm would no longer end a wait for a lock during an outage.

## Cost
A handled signal does not end a downgrade that has been sent, however long the shard is away. A fatal one does.

## Test
`interrupted_downgrade_gives_the_write_lock_away` failed within 4 s without the fix.
