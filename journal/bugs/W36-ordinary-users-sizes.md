# W36. An ordinary user's mount had none of the care for sizes

This also closes what was left of [W2](W2-zeros-and-short-reads.md).

## How it showed
A tester of the mount found it. With no fault, `lseek` gave the end from before another mount's truncate, `splice` gave zeros over an append, and calls hung for up to 10 s. A file that had been renamed or removed was sent with zeros
beyond its end. While the mount was cut off or frozen, `sendfile` and its like missed synced appends.

## Cause
Such a mount has neither file handles nor the side door, and reached an inode by its last path. That could lead nowhere. It also brought a new size, whose cut waited for the very fetch that wanted the look.
So the mount shortened a file only for a fetch, guessed where it could not look, and invented no size, since it might not get that back.

## Fix
One of the mount's threads looks up a name of 256 bytes in the root, which no file can have and which holds the node's number (`Caches::enter_by_the_root`). The answer needs no server, and the kernel is made to ignore its attributes.
So it reaches any open file and waits for no page. The mount now sets and invents sizes as any other does, and the branches that guessed are gone.

The lookup needs the root's lock, whose holder may be waiting for the file. So `open` and `stat` wait a second for it, and a fetch or an `lseek` that would otherwise be wrong fails after ten.

## Cost
Once such a mount is detached, nothing leads to its root. After a truncate or an outage, `sendfile`, `splice` and mappings then fail at the last page of the files that are open there, and so does `lseek` to their end.

## Tests
The cases `ordinary_users_mount_sends_zeros_of_a_renamed_file`, `ordinary_users_mount_puts_zeros_over_an_append` and `ordinary_users_mount_misses_a_synced_append_while_it_is_cut_off`.
`ordinary_users_detached_mount_fails_at_the_last_page` and `read_only_detached_mount_fails_at_the_last_page` are expected to fail.

## Attack
Calls that came as such a mount was listed found [W38](W38-made-up-mode-of-the-root.md). An unseen writer on it outlasted other mounts' truncates, and the case of a renamed file passes on Linux 6.1 too.

## Since then
An ordinary user's mount is refused, since [a mount now serves only callers that it can see](../seen-callers.md) (`ordinary_user_mounts`). The side door now opens a read-only mount too (`read_only_detached_mount_fails_at_the_last_page`). Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
