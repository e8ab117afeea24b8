# W220: a file read as empty after an append and its fsync

**This is open, and not traced.**

## What was seen
At 167a1d19 on Linux 7.3, in the round `directory-defaults-1` of `scripts/check-promises DIR 137`, whose own seed is 13791. Seven rounds ran at once, and the machine's load was about 500.

The trial `LongAppend` creates a file, closes it, opens it with `O_APPEND`, appends 3 MiB by io_uring or libaio, syncs, and reads it back through the same descriptor. All of those succeeded, and the read gave no bytes.
Its steps took 114, 71, 232 and 92 ms, the last with the `unlink`. A second read gave no error either, but the trial does not record what it gave. The file was then removed, so **we do not know whether the bytes were lost, or only missed.**

`server-1` had been mute for 5.6 s, and directories were moving about three times a second. The mount had started 12 s earlier, after a power cut, and logged nothing.

## What was tried
Eight threads on two mounts made the same calls by libaio 30,788 times, while their directory moved up to five times a second, on the same overloaded machine. Every read was right. That had no fault, and no io_uring.

## Where to look
The trial should keep the file, and record its size, its means and the second read. New on this path in this release are caches that outlast a takeover, attributes that the kernel keeps from a create, and flushes and releases that wait for a group. We have no evidence against any of them.
