# L46: a mount that was ending gave its locks up before its changes

## How it showed
A lock's holder asked for a dozen kinds of change, which waited at another server. Its mount got `SIGTERM`, or `umount -f`. Another mount took the lock at once, and then all of those changes were made.

## Cause
This is [L7](L7-locks-pass-on-too-soon.md) without an expiry. The end of a session closed every file first, which releases its locks, and only then waited for its changes. It also went on taking new ones.

## Fix
A session that is ending begins no change. A file with locks stays open until no change is under way and nothing is buffered.

## Cost
The locks of such a mount last as long as its slowest change. Its process waited for that already.

## Tests
The cases `changes_outlast_the_lock_of_a_mount_that_is_stopped` and `changes_outlast_the_lock_of_a_mount_that_is_aborted`.
