# S5: a rename replaced another user's file in a sticky directory

## How it showed
One user renamed onto a name that another, on another mount, had just created with `O_EXCL` and synced. The rename replaced that file.

## Cause
The kernel judged the entry that it had looked up, or its absence. The client looked again, and replaced or removed whatever was there by then. No server knows the real user.

## Fix
Every attempt of a removal or a rename is put to the caller's own user, with the inodes that its request names: the sticky bit for both names, and the right to write a directory that gets another parent.
The request fails if a name leads elsewhere by the time that it arrives. It also says what rules the directory has, and in a sticky one whether the user must own the file, and the shard that has that inode checks it.
Without that, a removal that was under way when another mount's `chown` returned still succeeded.

## Cost
A user other than root needs the attributes of the directories for each attempt, and in a sticky one those of the file. The kernel has just asked for them, so they are usually cached.
The wire changes. With `buffer_names`, a file that is still being buffered is flushed before its owner removes it from a sticky directory.

## Tests
The cases `rename_replaces_anothers_file_in_a_sticky_folder` and `a_removal_races_with_a_chown_in_a_sticky_folder`, and the story `a_name_stays_if_its_user_no_longer_owns_what_the_client_relied_on`.

## Attack
The random calls of [S3](S3-former-owner.md#attack) included removals and renames in a sticky directory whose files changed hands, and showed no difference.
On Linux 6.1 with `fs.protected_regular = 2`, two users raced to create 300 names. The loser never opened the winner's file.
With `buffer_names`, a user made, linked, renamed and removed files, symlinks and directories in a sticky directory without an error, and another user was refused.

A sticky bit that was set while the request waited still let it through. That is [S16](S16-waiting-change-outlasts-a-chmod.md).
