# H30. `umount` and its mount waited for each other for good

## How it showed
In a round of `baton-check`, a mount's load was killed in the middle of its reads, and the mount was unmounted. `umount` never returned, and could not be killed.

## Cause
The readahead of a killed reader does not keep a mount busy, so the unmount began while a fetch had pages locked. It waits for every notice that is under way (`killsb`), and one was waiting for those pages.
Every later notice waits for the unmount. That stopped the fetch, which sends notices itself, and the runtime, whose threads send those about attributes in the belief that they cannot block.

## Fix
When a fetch has been in hand for a second, a thread that depends on no other tries a notice about an inode that does not exist. If that sleeps for a second, only an unmount can be the cause, and no reader is left.
It then fails the fetches (`io/fuse/src/last_fetches.rs`).

## Cost
Such an unmount takes up to three seconds. Each mount has one more thread, and each fetch is entered in a set.

## Tests
The case `unmount_hangs_behind_the_readahead_of_a_killed_reader`, which hung in three runs of three before.

## Attack
Fetches were kept in hand through outages on mounts that were paused again and again, or detached. None was failed as if by an unmount.
