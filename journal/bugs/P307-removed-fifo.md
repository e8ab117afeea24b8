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
