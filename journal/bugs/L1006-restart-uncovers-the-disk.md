# L1006, W1006. A restart uncovered the local disk

An independent test of restarts found it. It is fixed.

## How it showed
A mount was killed and started again. For some milliseconds its path led to the bare directory. Tasks made their folders there, wrote, synced and renamed frames with no error, and the new mount then hid them. Others got `ENOENT` for files that exist.

## Cause
The rule is that a path which has led to a mount leads to one until somebody unmounts it. Four places broke it.

- `baton mount` detached a dead mount before it made its own.
- `baton up` did so even earlier, before the process had started.
- A mount that failed after it had attached itself unmounted itself.
- `systemctl restart` sent `SIGTERM`, on which a mount unmounts.

## Fix
`io/fuse/src/mountpoint.rs` is the one place that enters a path. A mount is made unattached, gets its side processes and its gate, and enters as its last step. So one that fails or is killed before has changed nothing.
It goes beneath the dead mount, which is then detached. Where Linux refuses that, as before 6.5, it goes on top. A dead mount that lies on another is detached first, so a path never has more than two.
Mounts are detached through a descriptor, so two that start at once cannot both take a layer away.

`SIGUSR1` ends a mount in good order and leaves it in its place. The unit names it as `RestartKillSignal`. `baton up` detaches nothing, and aborts the connection only if calls hang on it.

## A hang that the test found
A mount that was killed while its hidden directory was mounted in a thread's own namespace could stay for ever. The thread let go of the namespace before it closed `/dev/fuse`, and so waited for the answer to its own unmount.
That directory is now made unattached and held by a descriptor, which is let go later, and the watchdog starts before the first call that waits for an answer.
That left 5 hangs in 21 runs: a watchdog that was born as its mount died missed the signal, and its parent seemed alive while that thread waited. It now also looks whether the mount has closed its descriptors.

## The options
We looked for one way that works on all kernels, and found none that is clean. Only the first two were built.

| Way | Verdict |
|---|---|
| `MOVE_MOUNT_BENEATH` | Leaves nothing behind. It needs Linux 6.5 |
| On top | Works everywhere. But a covered mount cannot be detached, so the oldest dead one stays. As the only way, it would have put that cost on every kernel |
| Have the mount propagate from a peer of its parent, which Linux tucks beneath what is there | It needs a shared parent, so we would have to change the propagation of `/` for a moment. It cannot reach a parent that the dead mount covers, such as a container's volume |
| `pivot_root` in a thread whose root is the dead mount | `chroot` checks permissions, which a dead mount fails. It also refuses shared mounts |
| Exchange the directory with a sibling that has the new mount | A namespace with a private copy of the dead mount would be left with the bare directory |
| Make the directory immutable | It stops the writes, and not the `ENOENT` |

## Cost
Before Linux 6.5 the first dead mount stays beneath, with its loop device, `fuse-gate` and `fuse-sync-guard`, until the living one is unmounted. That one then detaches it before the unmount returns. If the upper one is dead too, it takes two unmounts.

## What is left
An unmount uncovers the directory, as it must. So do `systemctl stop` and `SIGTERM`. [L4363](L4363-restart-of-a-line-of-fstab.md) was the restart of the unit that systemd makes from a line of fstab.

## Tests
The eight cases in `mounts/restarts.py`, two of them under Linux 6.1. All fail on release 0.2.1, where restarts by `baton up` hid 116 of 117 frames.
