# P307: a removed FIFO went stale while it was open

## How it showed
An independent test of names ran `mkfifo p; exec 3<>p; rm p`. A write lease later `fstat` gave `ESTALE`, and `cat` failed. So did `fstat` of a removed file under `O_PATH`.

## Cause
Linux tells a mount of neither kind of `open`, so nothing holds the inode, and its shard frees it.

## Fix
The mount keeps the last attributes of a FIFO, a socket or a device for as long as the kernel has it, as it does a directory's. That costs their memory.

A file or symbolic link whose last name this mount has removed is opened by the mount itself, if the kernel still has it half a read lease later (`names/nameless.rs`). Linux forgets an unused one at once, so a plain removal costs one entry in a queue.

## What is left
One that another mount has removed still gives `ESTALE`. Its last known size may be old, and its bytes are gone, so to answer would turn an honest error into a wrong answer.
We considered a hold until the kernel forgets the inode, and did not build it. An unused name that another mount has removed also keeps an inode there, so removed files would keep their space without bound.

## Tests
The case `removed_fifo_goes_stale_while_open`. The case `removed_file_goes_stale_under_o_path`. `file_that_another_mount_has_removed_goes_stale_under_o_path` is expected to fail.

## Two further designs, neither built
- **Act on the revocation of the name,** as on a removal of our own, and let a notice prune the inode if it is unused. A mount hears of a removal only while it has a lease on the directory, which an idle one lets lapse. So that would mend the case, and not a descriptor that is kept for minutes. A kernel without that notice would also keep removed files for ever.
- **Look for such descriptors in `/proc`,** where their links have no mode bits, and open their files. That covers an idle mount and leaks nothing. But every mount would read all descriptors of its machine several times in a write lease. Among 1,300 processes, a script took half a second of processor time to read their `fdinfo` once.

Either would also take the clock from `open_until_freed`, which tells by this very bug that an inode has been freed.
