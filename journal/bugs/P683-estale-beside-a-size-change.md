# P683: `ESTALE` beside a change of size, after another mount's `chmod`

## How it showed
An independent test of the mount's fixes found it. `fstat`, `stat` and `open` gave `ESTALE` while a `copy_file_range`, `fallocate` or `ftruncate` of the file was running.

## Cause
The fix of [S620](S620-chmod-beside-a-writer.md) gave up once the kernel had ignored a hundred answers with the new mode. As we understand Linux, it ignores every answer during such a call. We did not trace that.

## Fix
`show_mode` pauses and tries again until the kernel has the mode. It takes no lock. The call that it waits for has the inode's lock, so a caller that has that lock never waits for one.
An error of the request for attributes itself is still passed on.

## Cost
The first look at a file after another mount's `chmod` waits for a running change of size, and the mount keeps asking meanwhile.
Nothing makes a run of such changes leave a gap, so that wait has no bound. Beside unbroken runs of copies and of `fallocate`, for 6 s each in a debug build, the longest `fstat` or `open` took 0.11 s.

## Test
`chmod_before_a_slow_fallocate_gives_estale`, which failed before. It also checks that a stranger is refused by the new mode.
