# W7. The size of kept writes was shown, and then went back

## How it showed
While another mount kept writes, a 32-bit `stat` and `statx` with `AT_STATX_DONT_SYNC` showed a size that included them. That mount died, and the size went back.

## Cause
Every system call that the mount did not know as a `stat` passed for a check of permissions. And the kernel is given that size on purpose, so that `sendfile` asks and fails.

## Fix
The mount now knows the 32-bit calls, which fail as `stat` does. The rest is open: `AT_STATX_DONT_SYNC` sends no request and shows the very size at which `sendfile` ends, so one of the two is wrong.
To fail the write instead of keeping it would mend this case, but not that of a file which is opened afterwards.

## Cost
The few 64-bit calls that have the same numbers, such as `removexattr`, fail on such a file too.

## Tests
The case `size_of_kept_writes_goes_back`, which is still expected to fail.

## Attack
`FIONREAD` asks nothing either. `invented_size_is_shown` has both calls show [an invented size](W3-reads-that-do-not-ask.md), and is expected to fail.
