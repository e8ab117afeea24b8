# S4621 to P4630: ten bugs in copies, events and the names of mounts

**Found by** an independent test of the day's changes to the tools. None needs a fault.

**Tests.** All are in `testing/cases/commands/prepared_trees.py`, under their bugs' numbers.

## Fixed

**S4621: a user who waits below a private directory reads what `--replace` puts there.** `admit` skipped its test for a directory that was itself closed to others, knew only the nearest closed directory above, took an ACL's mask for the group's right, and believed the group of her directory, which a setgid parent hands out. The rule is that a directory changes hands only if its old owner surely passes everything above the source, or is shut out by the new mode. `Gate` now sums up all the directories above, and believes no group. Believing the group where the directory has no setgid bit was rejected, since its owner can clear that. The cost: below a directory such as 0770 `root:staff`, one that belongs to another user than its source does is refused, even if that user is in `staff`.

**S4622, S4623 and S4625: a renamed private directory is handed to the user who renamed it.** The search for names that the source lacks was skipped for the top, and wherever the source's parent let no user rename, and it looked one level deep. The rule is that nothing is opened which the source does not have. The search now runs for all but the top of a volume or of the file system, goes to any depth before anything is given away, and counts excluded names. Asking the ancestors at the target was rejected: a first run changes their modes, so a second would hand the directory over. The costs: a directory with names of its own is refused even where nobody could have renamed it, and after a `chown -R` each directory is scanned once for every directory above it. A limit stays, known from reading alone: if the source has every one of the renamed directory's names, it is opened, and its files can be read until they are replaced.

**S4624: one directory's files are copied under another's owner and mode.** `enter` opened a name without checking that it was still the inode whose attributes had been read. The local source and the live tree now check, at the cost of one `stat` for each directory. An open can set off an automount, so on another device the owner, group and mode must be the same instead.

**W4627: `events` behind a link to another volume is empty, with status 0.** This was a regression of W3305's fix. One stream has one volume's events, so both paths cannot be shown. The link with a last slash now means the other volume's directory, as in 0.3.0. A path with further names may mean either, and is refused with both ways to ask.

**P4630: a limit stops applying when its mount is upgraded.** P4484's fix had dropped the last slash from a mount's name, and limits are kept by the exact name. That is undone. `limit` and `evict` find either spelling anyway.

**W4626: a copy stayed a hard link of its source's files,** after `cp -al`. `is_the_very_file` was false for snapshots and mirrors, and `place` compared only with the namesake. The rule is that no file of the source counts as a copy. Once an old file with several names is about to be kept, `Originals` walks the source and notes its inode numbers, if the source is or was a tree of this file system. A tree that is put back into its own place keeps its files.
We first meant to keep an old file only if all of its names are in the copy. That lost: it would fail, or copy anew, each nightly run whose result somebody keeps by `cp -al`. The cost is one more walk over such a source. A wrong guess on the way: a second listing of a local directory shared the offset of the first, and was empty.
A link to any other file is kept, as `rsync` keeps it, even if that file has taken the source's name since the snapshot. Two sources count as foreign, so that their links are kept as any other: a mirror from before an adoption, and a snapshot that `import` reads through a mount, which shows other numbers.

An independent test of that fix found that its walk ignored `--exclude` and `-x`. So a copy that worked before failed for links in what was left out, or hung on a frozen file system there. Both walks now ask `Rules`. `hard_links_in_what_is_left_out_fail_no_copy` shows the first.

**W4628: `import` succeeded with a torn copy of a file that was written through a mapping.** A store into a page that is already dirty does not move the ctime. So a local file is now read twice, and if the readings agree, it had those bytes at the moment between them. Only a change that is undone between two readings of its byte can escape. The second reading runs beside the check of the copy, and compares a sum that does not depend on which zeros are holes, since ext4 calls a preallocated range data once it is cached.

| Other way | Why not |
|---|---|
| `fdatasync` or `sync_file_range` first, so that the next store moves the ctime | It does nothing on a tmpfs, and forces the source's writes out |
| A read lease as a probe for writers | It needs ownership, fails on NFS, and can give a writer's `open` an error |
| Read twice only if the ctime is recent | A page of a tmpfs stays dirty for ever |

The cost is that second reading. It comes from the page cache, unless the file is too large for that. With this fix and the next, 800 MiB in eight cached files took 0.70 to 0.77 s to import, against 0.58 to 0.61 s, and 20,000 small files no longer than before. Those are three runs in turn, on four cores of a busy machine, into a directory store on a tmpfs.

**W4629: `restore --replace --checksum` did not mend a lost block that a gateway still cached.** `Copier::has` read as any client does. The rule is that only the store can vouch for a copy. The client that makes copies now has `reads_afresh`, so the same holds for reading a new copy back, and for going on in an unfinished one. The source of a `clone` has another client, and is still read through the caches, so a gateway's last copy of a block can mend it. The cost is that the store serves all of those reads.
