# K40: `umount` and `sync` succeed after a loss

## How it showed
It was a known limit. A review of the promises pointed out that a script which copies and unmounts takes the exit status for proof.

## Cause
`umount(2)` and `sync(2)` send the mount the same request as `syncfs`, and throw its answer away.

## Fix
`umount(8)` runs the package's helper, which now calls `syncfs` before each try. If that fails, it still unmounts, says so, and exits with 5. Refusing to unmount would leave a shutdown with a mount that nothing can mend.
A dead mount gives 5 too, since nobody knows what it had buffered. `-f` and `-l` skip the sync, because they must not wait.

## What is left
`sync(2)`, and [some bare unmounts](#a-busy-mount). `sync(2)` returns nothing at all, so the only way not to succeed is not to return. The request does not say which call sent it, so `syncfs` would hang too where it now fails, and one lost temporary file would stop
every `sync`, package upgrade and shutdown of its machine. That breaks the promise that every sync ends. The mount's process logs each path and exits with an error, and the servers record the files.

## Cost
One more `syncfs` for each `umount`, which the unmount would have made anyway. Unmounting a bind mount now waits for a frozen mount. Where root is squashed and may not open the mount's top, `umount` exits with 5 although nothing is lost.

## Tests
`helper_of_umount_succeeds_after_a_loss`, and `umount_succeeds_after_a_loss`, which makes the bare call. The check unmounts with the bare call, as it did through the old helper.

## A busy mount
An independent test pointed out that `umount(2)` has one way to fail. So a mount with a loss keeps a descriptor of its own top, and the call gives `EBUSY`. That ends when a `syncfs` has failed, as the helper's does,
or when the loss is acknowledged. A `sync` does not count, since it tells nobody. Before the kernel sends its own request for a sync, the mount cannot see the caller, and any failed sync counts.

The descriptor is opened anew twice a second. Otherwise it would keep a mount alive for ever after `umount -l`.

**Cost.** Without the helper, an unmount after a loss takes `sync -f`, `baton losses --acknowledge` or `-l`. A bare `umount -f` then ends the mount's process, and must be repeated.

**What is left.** A loss that the mount learns of during the unmount, or up to half a second before, and the unmount of a bind mount. To be busy while anything is buffered would cover the first, but would fail a healthy `cp` and `umount`.
`umount_succeeds_before_the_mount_knows_of_its_loss` is expected to fail. The other cases of `mounts/unmounts.py` show that the mount lets go.
