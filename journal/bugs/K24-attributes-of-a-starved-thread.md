# K24. A starved thread extends the attributes' TTL

This stays open. Only a TTL of zero ends it.

## How it shows
A `stat` has had its answer, and then no processor. Its mount is frozen or cut off, and another mount changes the file once the lease has run out. The thread runs at last, and the next `stat` shows the old attributes (`starved_stat_keeps_old_attributes_on_a_frozen_mount`).

## Cause
FUSE has only relative timeouts, and the thread that takes an answer in adds them to the time at which it runs (`fuse_time_to_jiffies`). We take 0.15 s off each. A mount that is in touch also sends a notice at each revocation, which voids an answer that is not yet taken in.

## Why no TTL above zero is safe
Take any TTL *t* > 0 in the answer to a lookup of a file that the kernel does not have, and let the thread stand still until after the lease and the other mount's change.

- Until it runs, the inode does not exist. A notice about it fails with `ENOENT` and leaves no trace. Dropping the name waits for the directory's lock, which that thread has, and a descriptor needs no name.
- It then makes the inode, with attributes that last *t* from now, and can go on to `stat` it without sleeping. No task of ours need run in between, and on a paused machine none can.
- `stat` passes no [gate](../read-gate.md): fanotify has no event for it.

A TTL of zero would make every `stat` a request, and every step of every path too, since [long names](../long-names.md) rest on their directory's attributes.

## The part that could be narrowed
For an inode that the kernel has, the deputy could send a notice at the end of each TTL, from a table of all answers. We did not build that. A notice makes the kernel ignore whatever answer is under way for that inode, and then check permissions by the mode from before it.
On a mount that is in touch, each idle file would get such a notice for nothing. On a frozen one, the starved call itself would be judged by a mode older than the one that it was given. Either trades this wrong answer for another. That is by our reading of `fuse_change_attributes` and `fuse_permission`, and was not tried.
