# Measuring as an ordinary user, and the root's ACL

## The problem
All of our benchmarks ran as root. An outside comparison ran the night as a user who owned nothing, and counted 884 FUSE requests for a
warm task where root makes 464. The difference was one `GETXATTR` for the ACL of the mount's root on every path. Linux makes that inode
before the handshake has agreed on ACLs, and so marks its ACL as never to be cached (`fuse_init_inode`). Root and the owner skip the check.

## The benchmarks
A benchmark that is started as root now makes its files as root, open to everybody, and runs its load on threads that have become user
60001 (`--user`). The process itself stays root, because it must freeze mounts and kill servers. `scripts/bench --release BINARY` runs the
file system from any older release and only the load from this tree, so both sides of a comparison get the same load and the same user.
`bench night` reports `fuse_requests_per_task`, which it reads from an unlisted extended attribute of each mount's root.

## The options for the root
| Option | Why not, or why |
|---|---|
| Give the root mode 0705, which makes Linux skip the ACL | It shuts out the root's group, and changes a mode that belongs to the customer |
| Do not agree on ACLs with the kernel | Then the kernel enforces none |
| *Chosen:* let the kernel's root be a hidden directory, and mount its one child | The child is an ordinary inode, whose ACL is cached. It needs the privilege to make a mount namespace; without that we mount as before |

The hidden directory has to be mounted somewhere before its child can be cloned. At the mount point itself, a program could write into the
bare directory between the unmount of one and the attaching of the other. In a temporary directory, a crash would leave a dead mount behind.
So one thread does it in a private mount namespace, which ends with that thread. The mount's own code never sees the hidden directory:
`io/fuse` translates the root's number in both directions.

## What it gave
A test walks one path 2,000 times as another user, and fails if that takes 1,000 requests or more.

    scripts/bench --mounts 2 night --clients 16 --tasks-per-second 1.5 --seconds 16 --user 60001    # or --user 0

That short night, which includes cold caches and the workstations' requests, made 624 requests a task as the user and 537 as root (one run
each, on a busy machine). So the gap fell from 420 to under 90, though the two pairs of figures are not from the same night. We had expected it to
close. Our guess for the rest, not yet checked, is that Linux drops an inode's cached ACL whenever it refreshes that inode's attributes, which
happens once in each read lease.

## What it costs
`findmnt` and `/proc/self/mountinfo` show the source as `/dev/loopN[/.mount-root]`.
