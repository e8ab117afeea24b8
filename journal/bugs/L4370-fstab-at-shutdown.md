# L4370. A shutdown took the network from a mount of fstab

Repeating the test of [L4362](L4362-scope-of-a-replaced-mount.md) showed it, in 3 of about 18 runs. It is fixed.

## How it showed
The shutdown hung, and the frames that a task wrote as it stopped were lost. systemd had found a cycle in its order, and had broken it at random. Without an upgrade the same loss came every time.

## Cause
Once a line is mounted, systemd goes by the table of mounts, to which libmount adds `_netdev` from its own notes. It does so only if the source and the root match, and ours are a loop device and `/.mount-root`. So systemd took the mount for a local disk, which is unmounted after the network has gone.
The rule is that **the network outlasts every mount.**

## Fix
The package has a generator, which gives the unit of each of our lines with `_netdev` the order of a network mount. An upgrade applies that to running mounts.
We did not write libmount's notes ourselves, since their form is private, and that would not reach a running mount.

A line without `_netdev` must be mounted before the network at a boot, so it cannot have that order. The case is `shutdown_takes_the_network_from_a_line_of_fstab`.
