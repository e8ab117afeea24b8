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

## The exact conditions in release 0.2.0
- The kernel can cut a write in two, usually at the end of a page, and marks no piece as the last. Another mount can read or write between the pieces. The mount joins those of an append. For io_uring, libaio and `splice`, each append through an
  `O_RDWR` descriptor that got `O_APPEND` from `fcntl` takes the right to buffer, which is slow beside other writers. Open logs with `O_APPEND`.
  If the caller's buffer cannot be read for 10 s, as when it maps the very page that is being written, the call fails with `EINTR` and writes nothing (K43).
- Linux also takes over the size in the answer to a change only when its thread runs, and then cuts off the pages beyond it, with their unsynced stores. The mount waits for that, and after 20 s refuses such pages to mappings (K43).
  A `stat` goes on waiting. And a file that is being created may be opened here, by a name that another mount has given it, before the mount knows which file it is.
- Before Linux 6.16 the rename of a directory waits for the locks of the mapped files in it, and [cannot know whether its own caller holds one](../../journal/sync-on-old-kernels.md#write-backs-that-a-drop-does-not-wait-for).
  If no write, truncate or sync of such a file explains the wait for 4 s, it fails with `ESTALE` and changes nothing (K43).
- A mount makes brief calls on itself, and counts as busy during each. The package's `umount` helper tries again for 3 s. Without it, or with `umount -i`, an idle mount can give `EBUSY` (K43).
- Removing a file discards its kept writes. A mount that had it open, and was frozen just then, gets `ESTALE` for it, since a read would need those writes (K43).
- **The head of a removed directory that is put back into the store** is never deleted, and `fsck` can report its removed subdirectories as damaged (K43). No name leads to any of them.
- A shard remembers its last 64 blind fences. A mount that has been away for more of them reports a loss, whether or not there was one (K43).
- **Paths through a directory wait** while a name there has changed and a lookup has it locked, which can take a read lease. So they do behind a slow change of
  this mount's if more than about 60 absent names have changed meanwhile. An NFS server that changes a name there gets `ESTALE` after 3 s of such a wait (K43).
