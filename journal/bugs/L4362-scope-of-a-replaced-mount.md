# L4362. After an upgrade, a mount of fstab was stopped too early at shutdown

An independent check of what we assume of systemd found it by reading. It is fixed.

`replace-mounts` starts the new process in a scope, which had no order. At the next shutdown the mount was stopped at once, and a task that was ordered after it wrote all its 20 frames to the local disk.
The rule is that **a replacement keeps the mount's place in the order of a shutdown.**

The scope now stops after the mount's own unit and `remote-fs.target`, and before the network. `replace-mounts` also takes a mountpoint, so that an operator gets the same.

Our first scope made a cycle, which showed [L4370](L4370-fstab-at-shutdown.md).

We did not move the new process into the old one's control group. That is systemd's to write, and would have kept the scopes that 0.3.0 has made.
A process that is started by hand, with `mount -o replace`, still belongs to the shell's session, like any mount that is made by hand.

The case is `shutdown_after_an_upgrade_loses_the_files_of_a_line_of_fstab`.
