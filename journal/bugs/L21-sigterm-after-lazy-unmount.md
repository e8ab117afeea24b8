# L21: `SIGTERM` after `umount -l` dropped writes, or unmounted the next mount

## How it showed
A detached mount that was told to stop exited without its buffered writes. If a new mount had taken its place, that one was detached.

## Cause
The process unmounted whatever was at its path, and skipped its shutdown if that failed.

## Fix
It unmounts only if the path leads to its own device, and shuts down whatever comes of that. An error of the unmount is reported afterwards.

## Cost
None.

## Tests
The cases `sigterm_after_a_lazy_unmount` and `sigterm_unmounts_the_next_mount`.

## Attack
A detached mount with an unsynced write and a store got `SIGINT`, with a tmpfs in its place. Both were saved, and the tmpfs stayed.
