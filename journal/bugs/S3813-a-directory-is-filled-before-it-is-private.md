# S3813 and S4421: a directory that was there already was trusted

## How it showed
In an independent test of the access rules, a user made a directory under the name of root's private one, and read its files while `restore --replace` filled it. Without `--replace` they stayed in her directory.

Looking for other ways, we found two:
- She makes the subdirectory too, and waits in it. To close the directory above does not stop a process that is already below.
- S4421. In a directory without the sticky bit, she gives somebody's private directory the name of her own, or of a public one. `--replace` then hands it to her, with all that is in it.

## Cause
A directory that was there got its source's owner and mode last, and whatever it was.

## The rule
A directory is as private as its source before its first name is made, and a copy opens nothing that it has not brought.

## Fix
`copy/admission.rs` decides before a directory is entered.
- Without `--replace`, one that more users can read than its source is reported, and not filled.
- With it, such a directory, or one of another owner, gets its attributes first.
- A directory that all may search is not filled if it belongs to a user whom a directory above it in the source would stop.
- One that users could have renamed is not given away or opened if it has names that its source lacks.

A directory that a batch has just made is found again by its name, so its owner and mode are now checked too.

## Options
To make a new directory and move the old one's names into it would keep the rule "only inodes that we have made" to the letter. It is not atomic, would hide files after a crash, and opens them to the new owner just the same. To refuse every directory of another owner would break the last pass of a migration after any `chown`.

## Cost and limits
One more request for each directory. After a change of owner on the old filer, the last pass may report a directory that the operator must then give its owner.
A user who can rename a private directory whose names all occur in the source can still have it opened, though its files are then replaced by the source's. A process that entered a directory of the right owner while the way there was open stays in it, as on any file system.

## Tests
The cases of S3813 and S4421 in `testing/cases/commands/foreign_targets.py`, and the unit test in `admission.rs`.
