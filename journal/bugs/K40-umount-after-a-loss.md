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
or when the loss is acknowledged. A `sync` does not count, since it tells nobody. [L4107](L4107-untold-loss-on-an-old-kernel.md) has the kernels that send no request for a sync.

The descriptor is opened anew twice a second. Otherwise it would keep a mount alive for ever after `umount -l`.

**Cost.** Without the helper, an unmount after a loss takes `sync -f`, `baton losses --acknowledge` or `-l`. A bare `umount -f` then ends the mount's process, and must be repeated.

**What is left.** A loss that the mount learns of during the unmount, or up to half a second before, and the unmount of a bind mount. To be busy while anything is buffered would cover the first, but would fail a healthy `cp` and `umount`.
`umount_succeeds_before_the_mount_knows_of_its_loss` is expected to fail. The other cases of `mounts/unmounts.py` show that the mount lets go.

## Remounts and read-only mounts (W2174, W2175)
A first deployment from the manual met mounts that stayed busy. Reading the code for those showed the opposite fault. Linux syncs for every remount, and throws the answer away. The mount counted that as a report,
so `mount -o remount,noexec` and then a bare unmount succeeded after a loss (W2174). The rule is that only a call which tells its caller counts, so `mount` and `fsconfig` are now left out, as `sync` was.
We did not turn that into a list of the calls that do count. The mount cannot see every caller, and the helper's `syncfs` must always free it.

`syncfs` on a read-only file system returns 0 before Linux asks anybody (W2175). A mount that is remounted read-only after its own loss therefore vouches for it. `mount -i` passes every helper over, so we cannot refuse that remount for good.

## Mounts that stay busy (P2170 to P2172)
All three give an honest error, and each has a case that is expected to fail.

- **P2170.** util-linux 2.38 takes a mount's type from `statfs`, which says `fuse`, unless the mount has an entry in `utab`, `statfs` fails, or it is given `-c`. So it looks for `umount.fuse`. A helper of that name would run for every FUSE file system of the machine. Writing `utab` ourselves would mean keeping a private file of libmount's right through deaths and replacements. We did neither.
- **P2171.** No `syncfs` reaches a read-only mount, so nothing reports its loss. We could let such a mount go, but then its unmount would succeed after a loss. The fix of W2174 adds the mounts that were remounted read-only, which used to be freed by that bug. A mount hears of an acknowledgement through another only when it next asks the servers.
- **P2172.** A mount whose credential is revoked fails the `open` that `sync -f` begins with. Letting it go has the same fault, so its log now names `umount -l`.

The same deployment met four refusals that misled (P2173): of an unknown mount option, of `SERVER:VOLUME`, of `-o remount,replace`, and of `baton losses` on a dead mount. Each now says what to do, as `mounts/refusals.py` checks.
