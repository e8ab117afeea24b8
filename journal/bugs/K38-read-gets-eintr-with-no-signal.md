# K38. An unseen caller's read gave `EINTR`, with no signal

This is open.

## How it showed
The check under faults found it, in the round `directory-alone-2` with seed 4702. While all servers were down, a read by io_uring gave `EINTR` after 4.2 s, on a mount in a pid namespace of its own. The load sends itself no signal.

## Cause
Linux interrupts a thread to tell it of an event of its io_uring, and sends the mount the same request as for a signal. A mount that cannot see the thread in `/proc` cannot tell that from a kill,
so it lets the thread go once the call has lasted for four seconds (`Patience::run_out`). The history does not say which event it was. In the case it is the end of a ring.

## Fix
None. Linux interrupts a request only once, and does not say why. If such a thread were never let go, a killed process would stay for all of an outage, which D19 forbids as it does the `EINTR`.
Nothing is changed by the call, and the next try succeeds.

## Test
The case `unseen_read_gets_eintr_with_no_signal` is expected to fail. `baton-check` condemns the error.

## Since then
It is refused: [a mount now serves only callers that it can see](../seen-callers.md). A caller from outside can only sync or close, and a signal ends that wait after a write lease. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
