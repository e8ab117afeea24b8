# L4101, S4102, P4105, H4106: what Linux does around a mount

**Found by** an independent test of clients and connectors. All four are open.

## L4101: an unmount returns before the flush while a container has a private bind
Linux syncs a file system only at the unmount of its last mount, and sends us nothing for any other. So `umount` returned, the mount was killed, and a closed frame was short. ext4 does the same. `umount -c`, a line of fstab with `_netdev` and the units all reach our helper, which syncs first, and the recipe's `rslave` bind lets the unmount through.

| Option | Verdict |
|---|---|
| Watch the table of mounts, and flush at once | The flush of a closed file has begun already. The call has returned before we can know |
| Keep the mount busy while anything is unflushed | Every unmount of a busy node would give `EBUSY`, and scripts that work today would fail |
| Have plain `umount` always reach the helper, by an entry in `/run/mount/utab` | It would mend the command, and P2170 with it, but not the system call. Not yet tried |

## S4102: a restart makes a read-only container writable
A new mount reaches a container by propagation, with the host's flags. Any file system would. A second mount with `-o ro`, or better a read-only credential, is safe, and the recipe says so. Setting the flags in each namespace would race with the container, so no fix was tried.

## P4105: after a restart, Samba denies its connected clients access for a minute
By the tester's reading, each `smbd` has its working directory in the dead mount. A replacement does no harm. It has no test here.

## H4106: before Linux 6.16, a `syncfs` that waits for the cluster cannot be killed
It waits for a page of the loop device, as [the journal of old kernels](../sync-on-old-kernels.md) says. It has no test here.

## Tests
`testing/cases/mounts/container_binds.py` has one for each of the first two, which is expected to fail.
