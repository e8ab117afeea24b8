# K41. After an expiry, a file is two inodes to Linux

This is fixed.

## How it showed
We found it by reading. Our documents had it as a limit. A mount expires while one of its files is open for writing. That file is then mapped twice: by its name, and by a bind mount or a file handle from before the expiry. A store into the first mapping does not show in the second.

## Cause
The mount [gives each open file a new inode](../old-nodes.md), to keep what began before the expiry apart from what comes after. A bind mount and a file handle lead to an inode without its name, and so to the old one.

## Fix
An `open` of a node to which the file's names do not lead gets `ESTALE`, whatever else is open. Linux then follows the path once more, so a call by name never sees that error.
A bind mount of the file, an older file handle and `/proc/PID/fd` do, as on NFS, until the kernel has forgotten the newer node. To refuse only beside a writable mapping would not do, since that mapping can come later.

## The first attempt
We built the refusal of an open for reading and writing through one inode while the other was so open, and turned the file's names to that other inode so that a second try by name succeeded. An independent test of it showed that this was worse, and we undid it.
Two descriptors that were both opened by name then had different inodes, and one gave old bytes after 45 of 3,000 syncs (W680). A bound file gave `ESTALE` with nothing mapped (P681).

## Tests
The cases `bind_mount_of_a_file_leads_to_its_old_inode` and `file_handle_leads_to_an_old_inode` failed before. They accept `ESTALE`, and no mapping that misses a store.

## The exact conditions in release 0.2.0
- A file that has old descriptors is a second inode to the kernel, with the same inode number (K41). `/proc` shows the old descriptors' paths as deleted, `inotify` watches
  on the file stay with the old inode, and whatever was mounted on the file is detached. An older file handle or a bind mount of the file itself leads to the old inode too.
  Changes that way may fail, and mappings share no memory with those made by name, so bind the file's directory instead.
  A program that was running through the expiry no longer keeps its file from being written (`ETXTBSY`). A file whose descriptors date from 128 different expiries cannot be opened for writing until some are closed.
- If a file was stored into through a mapping before the expiry, its old read-only descriptors can fail to read until every old one that can write is closed, even after `munmap` (K41).
