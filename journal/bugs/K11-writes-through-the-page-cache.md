# K11. Before Linux 6.6, a write through the page cache has three races

This is open. So is K10, in which [Linux 6.1 itself loses a store](../mapped-pages.md#a-store-that-linux-61-loses), on ext4 too.

## How it showed
Under Linux 6.1, on a mount with a pid namespace of its own, appends of 6,000 bytes through a descriptor that had got `O_APPEND` from `fcntl` had another mount's bytes inside them.
The other two we have from reading the kernel. A mapping can show bytes that a `write` has replaced, and a `write` that fails can take a mapping's stores with it.

## Cause
Such a kernel cannot map a descriptor that bypasses the page cache, so one that can read and write goes through it.
- The kernel cuts a write after a first page that it has not cached, and marks no piece as the last (`fuse_fill_write_pages`). Only `/proc` tells how long the call is.
- It changes its pages before the mount hears of the write, and after a failure fetches them again over their stores (`fuse_send_write_pages`). The mount drops those pages before it answers.
  But the write may have its last page locked, and nothing says so, so the mount waits only 50 ms for that drop.

## Fix
None is in the tree. Bypassing the page cache would end all three, and with them every shared mapping that can be stored into, which SQLite's WAL mode needs.
Still to try: only a last page that is written in part can be locked, so the mount could wait for the others without a limit.

## Cost
None.

## Tests
The case `short_append_in_a_container_is_torn`, under Linux 6.1, is expected to fail. The other two races have no test.
