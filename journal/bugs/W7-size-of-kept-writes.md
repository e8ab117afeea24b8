# W7. The size of kept writes was shown, and then went back

## How it showed
While another mount kept writes, a 32-bit `stat` and `statx` with `AT_STATX_DONT_SYNC` showed a size that included them. That mount died, and the size went back.

## Cause
Every system call that the mount did not know as a `stat` passed for a check of permissions. And the kernel is given that size on purpose, so that `sendfile` asks and fails.

## Fix
The mount now knows the 32-bit calls, which fail as `stat` does. A write to a file that is open elsewhere is written through, so it fails if the store refuses it, and is never kept.
And only a file that is open for reading gets the size of kept writes, which nobody can open it for while they are kept.

What is left is a reader whose mount was not heard when the writes were made, and [the size that a cut-off mount invents](W3-reads-that-do-not-ask.md). There the kernel has one number for two uses, and asks before neither.
`sendfile` ends at `i_size` (`filemap_splice_read`), and `AT_STATX_DONT_SYNC` and `FIONREAD` show it (`fuse_update_get_attr`, `do_vfs_ioctl`). If it is the last known size, `sendfile` misses synced bytes. If it is greater, those two show a size that goes back.
We keep the second, since a program that passes that flag has asked for a size that may be wrong. Only fanotify can hold up `sendfile` itself. Our trial of that made every cached read wait for the mount, and `cp` of a growing file often failed.

## Cost
The few 64-bit calls that have the same numbers, such as `removexattr`, fail on such a file too. An append to a file that is open elsewhere goes through the log, as those of several writers do, and no longer straight into a block.

## Tests
The cases `size_of_kept_writes_goes_back` and `size_of_refused_writes_is_shown`, and `a_write_to_a_file_that_is_open_elsewhere_returns_only_with_its_result`. `invented_size_is_shown` is expected to fail.
`no_program_takes_a_file_with_kept_writes_for_shorter_than_it_is` now freezes and evicts its reader first, since its writes would otherwise not be kept.

## Attack
A write that fails where it used to be kept breaks no promise: only writes that have returned must be kept. SQLite in both modes, a rename and `baton down` were tried on a full store, and lost nothing.

## Verdict
Impossible, unless [W3](W3-reads-that-do-not-ask.md) comes back. In Linux's source, `fuse_update_get_attr` sends no request for `AT_STATX_DONT_SYNC`, and `do_vfs_ioctl` answers `FIONREAD` on a regular file from `i_size`, without calling the file system.
`fuse_direct_IO` returns 0 for a read at that same `i_size` before any request, and fanotify did not mend `copy_file_range`. A mount that is cut off does not know whether the file has grown, so no one number is right for both.

## Since the gate on reads
Fixed, and the verdict above was wrong: the size need not serve both uses. The kernel gets neither an invented size nor that of kept writes. A file with kept writes is in doubt, so its reads come to [the gate](../read-gate.md), and fail there.
`read` is let through, to get its own error. Before Linux 6.14 the others can only be given `EPERM`. `invented_size_is_shown` now passes.
