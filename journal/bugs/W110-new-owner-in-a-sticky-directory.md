# W110. A new owner could not remove a file from a sticky directory

## How it showed
After another mount's `chown`, the new owner's `unlink` or `rename` in a sticky directory gave `EPERM`. The check under faults found it twice, with no fault.

## Cause
A lookup waits 20 ms for attributes, and then answers with ones that the kernel is to ignore. Linux tests ownership with what it remembers.
The fix of [S3](S3-former-owner.md) made a lookup wait for some such calls, and left out the rules of sticky directories and of hard links.

## Fix
A lookup also waits for a `link`. In a sticky directory it waits for any call of a user whom the kernel does not take for the owner. That covers `fs.protected_regular`, `fs.protected_symlinks`, and callers that the mount cannot see.

## Cost
Such a lookup waits for a slow shard or a silent writer, and may have its directory locked meanwhile.

## Tests
The cases `new_owner_in_a_sticky_directory_behind_a_slow_server` and `new_owner_links_behind_a_slow_server`.

## Attack
Behind a paused server, the new owner removed and renamed in a sticky directory whether or not the mount could see it, and passed `fs.protected_regular` on Linux 6.12 unless it was root. Outside a sticky directory, an unseen new owner still gets `EPERM` for `chmod`, times and the link of a pipe, which is [S3](S3-former-owner.md). Any new owner did for the system calls `utime`, `utimes`, `futimesat` and `setxattrat`, which is mended.

After the mend, a new owner's utime, futimesat and setxattrat succeeded behind a paused server.
