# S19: any user could write the notes in `/run/baton`

## How it showed
The first mount after a boot was started with a umask of 0. `/run/baton` then had the mode 777, and the note of the mount's servers 666.
Commands and later mounts believe those files, and a mount writes its note through whatever link has that name.

## Cause
Their modes were left to the umask.

## Fix
They are made with at most 755 and 644. The notes of locks always had 600.

## Cost
None.

## Test
The case `anybody_can_forge_the_notes_of_a_mount_without_a_umask`.

## Attack
Mounts with a umask of 0, 22 and 77 started and answered as before.
