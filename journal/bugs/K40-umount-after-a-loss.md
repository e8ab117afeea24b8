# K40: `umount` and `sync` succeed after a loss

## How it showed
It was a known limit. A review of the promises pointed out that a script which copies and unmounts takes the exit status for proof.

## Cause
`umount(2)` and `sync(2)` send the mount the same request as `syncfs`, and throw its answer away.

## Fix
`umount(8)` runs the package's helper, which now calls `syncfs` before each try. If that fails, it still unmounts, says so, and exits with 5. Refusing to unmount would leave a shutdown with a mount that nothing can mend.
A dead mount gives 5 too, since nobody knows what it had buffered. `-f` and `-l` skip the sync, because they must not wait.

## What is left
The bare system calls. `sync(2)` returns nothing at all, so the only way not to succeed is not to return. The request does not say which call sent it, so `syncfs` would hang too where it now fails, and one lost temporary file would stop
every `sync`, package upgrade and shutdown of its machine. That breaks the promise that every sync ends. The mount's process logs each path and exits with an error, and the servers record the files.

## Cost
One more `syncfs` for each `umount`, which the unmount would have made anyway. Unmounting a bind mount now waits for a frozen mount. Where root is squashed and may not open the mount's top, `umount` exits with 5 although nothing is lost.

## Tests
`helper_of_umount_succeeds_after_a_loss`, and `umount_succeeds_after_a_loss`, which makes the bare call and is expected to fail. The check unmounts with the bare call, as it did through the old helper.
