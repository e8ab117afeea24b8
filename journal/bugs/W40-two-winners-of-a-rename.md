# W40. One rename had two winners

## How it showed
Once, with programs starved and other mounts moving two directories into each other, a `rename` of one gave `ENOTEMPTY`. Looking for the cause, we had two mounts claim each of many jobs by the same `rename`.
Within seconds both succeeded. Of two exchanges of the same names, one could be lost.

## Cause
Linux looks up the source and then the target, and judges some renames by itself. If another mount moved the inode in between, both names led to it, and `vfs_rename` returned success without a request.
If the source was a second copy of a directory that the kernel still had above it, the target was that ancestor, which gives `ENOTEMPTY`.

## Fix
When a lookup finds an inode that the kernel may have by a name that it has lost, the mount looks in `/proc` whether the caller is in a rename. If so it answers with a *double*, a node for that call alone,
so that the kernel sends the rename and the shards judge it (`cores/kernel-cache/src/ledger/doubles.rs`). A lost name counts if it is the last that the kernel was told, if it still has a timeout,
or if another thread has found the new one and we have not had the old directory's lock since.

A caller that the mount cannot see might open a double. It gets `ESTALE` once instead, and Linux starts the call again.

A recall used to wait a read lease for an inode that the kernel had forgotten, if a stand-in kept it on the books. Doubles made that common, and it waits no more.

The client had the same flaw, behind a second reading of both names. It now reads the ancestors again too, and never believes that a directory has two names.

**Still open:** for a caller that the mount cannot see, Linux takes `ESTALE` for a name that it has cached as a reason to ask again, and does not start the call again. So a rename that replaces, and an exchange, can still have two winners.
A second `ESTALE` would fail every other call, and nothing in the request tells the two kinds of lookup apart. Files with several links are left out too, since their names alternate all the time.
What is left to try is a look, by a lookup of the mount's own, whether the old directory is locked.

## Cost
The first lookup of an inode by a new name takes a look in `/proc` and one notice, or a second try. If the new name is a rename's source, that rename moves a double, so `inotify` on that mount reports no `IN_MOVE_SELF`.

## Tests
The cases named `one_rename_…`, `one_of_two_exchanges_is_lost` and `rename_finds_a_directory_inside_itself`. `unseen_calls_reach_what_has_been_renamed` guards against an `ESTALE` that reaches its program.

## Attack
Two mounts renamed files and directories at random, two levels deep, beside readers, with one mount blind and with neither. Three published one directory by exchange and one file by rename, beside readers and processes that worked inside.
`git` and `rsync` ran in trees that both mounts renamed. No call failed wrongly, and none hung. While a mount exchanges a directory without a pause, a call in that directory on the same mount waited up to 6 s on a loaded machine.
[W42](W42-estale-for-new-names.md) and [W73](W73-double-inside-itself.md) were found.
