# H45: some fatal signals ended no wait

## How it showed
A process that waited for the cluster outlived `SIGQUIT`, `SIGABRT` and `SIGXCPU`. It also outlived `SIGTERM` if a signal with a handler had come first, or it had been stopped and continued. Its change was made when the wait ended.

## Cause
The mount took a thread for dying only if it had a pending `SIGKILL`. Linux makes one of a fatal signal unless that dumps a core, or the thread has a signal pending already.

## Fix
A thread is also dying if it has a pending signal that it neither blocks, ignores nor handles, and whose default is death. That does not hold while it is traced, since a debugger may discard the signal.

## Cost
One more file of `/proc` is read, four times a second, for a waiting thread that has had a signal.

## Tests
The case `fatal_signals_that_stay_pending_end_no_wait`, in which another process also gets four signals that it survives, and whose call succeeds.

## Attack
The first process of a pid namespace, which such signals do not kill, got `SIGTERM`, `SIGQUIT` and `SIGHUP` after a handled signal while it waited, and was stopped and continued. Its call succeeded.
