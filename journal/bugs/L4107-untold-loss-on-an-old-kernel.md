# L4107. On Linux 6.1, a bare unmount succeeded after a loss that nobody was told of

An independent test of clients found it. [K40](K40-umount-after-a-loss.md) had admitted the same for a remount. Both are fixed.

**Cause.** Such a kernel sends no request for a sync, and [the sentinel](../sync-on-old-kernels.md) cannot tell who has written its page. Every failed sync counted as a report: that of a remount, of `sync`, and of the kernel's own write-back. The rule is that a loss is told only to a caller who can hear it.

**Fix.** There a failed sync counts only if some thread is seen to wait in a `syncfs` of this file system. A thread that runs shows no call, so the mount looks three times. If it misses one, it stays busy, and the package's helper syncs again.

**An option that we did not build.** Linux notes whether the superblock's error has been seen, but the only way to read that is a `syncfs`, which marks it as seen.

**Cost.** On those kernels, and only while a loss is untold, each sync reads one file for each thread of the machine, up to three times over 60 ms. A `syncfs` from outside the mount's pid namespace no longer frees it, so that takes `baton losses --acknowledge` or `umount -l`.

**Test.** `umount_on_an_old_kernel_succeeds_after_a_loss_that_no_syncfs_has_reported`.
