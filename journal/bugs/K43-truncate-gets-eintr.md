# K43. `ftruncate` failed with `EINTR`

## How it showed
A review of commit 61f4243 found it. A truncate by io_uring, or by a caller that the mount could not see, failed with no signal. It asked for the size that its kernel still believed, after another mount had changed the file.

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
So is `a_client_that_has_been_away_for_many_blind_fences_reports_no_loss_of_what_was_stored` in the simulator's `witnesses.rs`, for another error with this mark.

## Verdict
Impossible for a caller that the mount cannot see. We have read these in Linux's source:

- `fuse_direct_IO` calls `fuse_do_truncate` if an extending write gives an error, and `fuse_direct_io` gives one before any request if it cannot pin the buffer.
- `fuse_do_truncate` passes `ATTR_SIZE | ATTR_FILE` and `i_size`. `do_ftruncate` adds only `ATTR_MTIME | ATTR_CTIME`.
- `update_mtime` drops the first for a size with a file, unless the write-back cache is on. That would send the times, but the kernel then keeps its own size whatever we say (`fuse_get_cache_mask`).
- `fuse_do_setattr` adds the handle, the lock's owner and `FATTR_KILL_SUIDGID` to both alike, and both have the inode's lock.

Nor can the call be made again unseen: `fuse_dev_do_write` refuses every error from `ERESTARTSYS` on.

## Since then
The rest is refused: [a mount now serves only callers that it can see](../seen-callers.md). Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
