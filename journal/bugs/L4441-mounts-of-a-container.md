# L4441. A restart left a container's own mounts behind

A review of the journal found it, under what [L1311](L1311-mounts-within-a-restarted-one.md) had left. It is fixed for containers in our user namespace.

## How it showed
A container had the mount by propagation, and a mount of its own in it. From Linux 6.5 on it kept the dead mount after a restart. Before, the new mount hid the container's own, whose path then led to the directory beneath it.

## Cause
Linux passes no unmount on to a copy that has other mounts in it, and the new mount got only those of its own namespace.

## Fix
`tools/baton/src/mount/nested/followers.rs` visits the namespaces of all processes, if our mount is shared.

1. Before the new mount enters, a dead copy with mounts of its own gets a dead cover. The new mount then propagates beneath that on every kernel, so calls fail meanwhile.
2. Afterwards, what is dead and lies on a copy of ours is detached. If it has mounts of its own, a slave of our tree with copies of those takes its place in one step.

Any failure leaves the dead mount on top. A plain bind into a container gets no propagation, and stays dead as the manual says.

We mount nothing in a namespace of another user namespace. Linux locks the flags of what propagates there, and would not lock ours.

## Cost
A start on a shared mount reads three links for each process and one table for each namespace, twice after a death. We did not time it.

## What is left
No note is kept of a container's own mounts, so one that Linux has detached at the death is not brought back. Before Linux 6.5, the new mount still hides those of a container whose processes it cannot see.

## Tests
The two cases of L4441 in `mounts/nested_identity.py`.
