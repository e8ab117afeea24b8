# W74. An unseen writer failed for good after another mount's truncate

## How it showed
In the round `directory-extremes-0` with seed 4750, a plain `pwrite` in a pid namespace got `EINTR` seven times and then `EAGAIN`, with no fault. A program there that wrote a file in sequence, while another mount cut it,
had every later write fail in 29 tries of 30.

## Cause
Such a write [may be an append](L12-unseen-appends.md), so it fails until the mount has ruled out that the kernel believes the size at which it begins. But it begins where the last write has ended, as the next piece of one call does,
and the kernel raises its size only after a call's last piece. The mount took every try for such a piece, and so never ruled that size out.

## Fix
A failure ends a call. So after one, the next request with the inode's lock proves that the kernel has taken the earlier answer in (`Size::write_failed`).

## Cost
None. Such a writer still gets `EINTR`, mostly twice.

## Tests
The case `unseen_writer_fails_for_good_after_a_truncate`. The same was tried with writes of 50 bytes to 1 MiB, direct or not, on mounts without file handles, and on Linux 6.12. None took more than four tries.

## Attack
Four unseen writers made about 5,000 writes of 50 bytes to 2 MiB in sequence, while another mount cut and lengthened their files. One write got `EINTR` six times, and the others at most three times. All that were read back were right.
