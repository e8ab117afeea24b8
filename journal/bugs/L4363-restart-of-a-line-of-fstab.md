# L4363. `systemctl restart film.mount` uncovered the local directory

The fix of [L1006](L1006-restart-uncovers-the-disk.md) had left it. It is fixed, by a refusal.

systemd restarts the unit of a line of fstab by an unmount and a mount. In between, tasks wrote to the local disk. The rule is that a path which has led to a mount leads to one until somebody wants it unmounted.

The package's helper for `umount` asks systemd whether the unit's job is a restart. If so, it fails, and names `replace-mounts MOUNTPOINT`, which does in one step what was meant, for a dead mount too. A stop and a shutdown work as before.

| Other ways, none built | Verdict |
|---|---|
| The helper leaves a dead mount, or replaces the living one | systemd takes any mount at that path for a failed unmount, so the job would fail although it had changed things |
| `RefuseManualStop`, from a generator | It refuses a stop too |
| Make the directory immutable | It stops some writes, and not the `ENOENT` |

The cost is that such a restart fails, as it always has on a busy mount. Without the package there is no helper, and the directory is still uncovered.

The case is `restart_of_the_unit_of_a_line_of_fstab_uncovers_the_disk`.
