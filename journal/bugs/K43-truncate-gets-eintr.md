# K43. `ftruncate` failed with `EINTR`

## How it showed
A truncate by io_uring, or by a caller that the mount could not see, failed with no signal. It asked for the size that its kernel still believed, after another mount had changed the file.

## Cause
After a failed asynchronous write, Linux truncates the file to that size. Making that truncate would cut off another mount's bytes, so one that might be it is refused.

## Fix
The mount looks at the thread's kernel stack, which has `notify_change` only if a program has asked. That serves io_uring and 32-bit programs, on a mount with the machine's root.

It cannot be mended for a caller that the mount cannot see. `fuse_do_truncate` and `ftruncate` both reach `fuse_do_setattr` with a size and a file, and `update_mtime` leaves the times out of either, so the requests are the same.
The write may have failed before it sent a request, as for a bad address, so nothing need have come first. One of the two must change nothing, and the other must be made.

## Cost
A look in `/proc`, only where the truncate would have been refused.

## Tests
The case `truncate_by_io_uring_gets_eintr`. `unseen_truncate_gets_eintr` is expected to fail.
