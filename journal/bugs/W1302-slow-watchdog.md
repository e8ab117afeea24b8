# W1302. A slow watchdog vouches for no file

## How it showed
A run of the black box on a busy machine killed a mount. A file that had only been read gave `SIGBUS` on that machine until an operator acknowledged it. An audit of the journal found that no list had this way to W1302.

## Cause
The watchdog gave its drops two seconds by the clock, and then left no word of the last stores. The next mount waited three seconds for that word.

## The rule
Slowness may cost time, and not an answer. Only a drop that is stuck is given up.

## Fix
The watchdog counts only the time in which it ran itself, no drop ran, and no write-back came. It gives up after 10 s of that, or 2 s under an old kernel, which has waits that only the abort ends.
The machine's other mounts wait 30 s for its word, once for all calls and files. After that they refuse the file for as long as there is no word.

## Cost
A call on a file of a dead mount whose watchdog is frozen waits 30 s where it waited 3 s.

## Test
The case `so_it_is_if_the_watchdog_is_slow`. W1302 stays open after `umount -f`, and where the watchdog is killed too.
