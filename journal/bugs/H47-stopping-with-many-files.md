# H47: a mount with very many open files did not stop

## How it showed
A mount with 60,000 locked files got `SIGTERM`. It spun for over 100 s, and its holds expired. So did one with 30,000 mapped files.

## Cause
This is [H3](H3-many-open-files.md) at a session's end. Each step of the client then went through all files, and each file's release is a step.

## Fix
With more than 64 files, that is done once in a quarter of a read lease.

## Cost
Such a mount may keep its locks for that much longer.

## Tests
The case `mount_with_many_locked_files_does_not_stop`.

## Attack
A mount with 100 locked files stopped as soon as before.
