# L57: a backup that was copied over its store was served mixed with it

## How it showed
A tester of the stores found it. A backup of the metadata was copied over the store, as `rados import` or `aws s3 sync` would, and `adopt` accepted it. A file that had been renamed since then had both names and one link, so removing either lost it.
When a store in one piece was restored twice in that way, a new directory had the id of one that had been given up, and listed that one's files.

## Cause
A backup replaces only the objects that it has. A directory whose keys were all in the log has no head in it, so its later head stayed, and was believed. Each log was also replayed past the backup's end, as far as it happened not to be trimmed.
The generation came from the superblock and `data/owner`, which had both gone back.

## Fix
`adopt` refuses metadata in which a claim is older than its log and no longer leads to the log's end. It names both objects, changes nothing, and says to put the backup into an empty store.
It does not delete what is newer, since after a copy that was cut short that may be the only version of a directory.
If every log is still whole, replay reaches the later state and all of its counters, so that is accepted as before.

## Cost
Such a restore must be done again.

## Test
The case `backup_on_top_of_a_directory_that_had_no_head_yet`.

## Attack
Copies of crashed servers, each after three takeovers and put into an empty store, were adopted twice in a row. There were two ways around the refusal: [L68](L68-backup-on-top-unnoticed.md).
The refusal had left `restore_on_top_of_newer_metadata` nothing to check, so that now restores a snapshot, and must be accepted.
