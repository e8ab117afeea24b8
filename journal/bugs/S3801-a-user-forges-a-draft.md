# S3801: root copied a private file into a draft that a user had made

## How it showed
An independent test of the access rules made `.baton-import-HASH.part` as an ordinary user, with mode 0, and kept it open. `restore` filled that inode, gave it to root, and succeeded. She read and changed the file through her descriptor.

## Cause
A draft was recognised by its name, its mode and its link count, all of which its maker chooses.

## The rule
A copy is only made in an inode that no user can ever have opened.

## Fix
A draft is born with root as its owner, and with the attribute `trusted.baton.part`. It gets its source's owner, and loses the mark, only when it is whole. A later run goes on in a draft only if it has both, and checks that before it waits for the draft's lock. Otherwise it tries the next name.

## Options
- To check only that the draft has its source's owner. That owner can open it by `chmod`, and then has a writable descriptor of a file that is to get another group's setgid bit, or a capability. And a file that root has taken from a user, with mode 0, would pass while she has it open.
- To copy the old draft's blocks into a new inode. That needs no mark, but needs room for both under a quota, and a quota is the commonest reason for an interruption.
- A keyed hash as the mark. A cluster without credentials has no secret.

## Cost and limits
A draft of release 0.3.0 has no mark, so its file is copied anew, and the draft is removed when its directory is complete. A file with extended attributes that a write removes takes one more request.
A root-squashed credential can neither give a file away nor set the mark, so its drafts are known by their owner and group. Only that owner can forge one. It leaves root's drafts alone.
A user who takes all 16 names of a draft makes that file fail, with an error.

## Tests
The three cases of S3801 in `testing/cases/commands/foreign_targets.py`. `an_import_that_was_stopped_goes_on_and_replaces_nobodys_work_unasked` shows that a draft is still resumed.
