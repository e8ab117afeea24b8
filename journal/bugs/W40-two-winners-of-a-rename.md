# W40. One rename had two winners

## How it showed
A tester of the mount found it. Once, with programs starved and other mounts moving two directories into each other, a `rename` of one gave `ENOTEMPTY`. Looking for the cause, we had two mounts claim each of many jobs by the same `rename`.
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

**Still open,** for a caller that the mount cannot see:
- Linux takes `ESTALE` for a name that it has cached as a reason to ask again, and does not start the call again. So a rename that replaces, and an exchange, can still have two winners.
- Files with several links are left out, since their names alternate all the time. An `ESTALE` for them is [W76](W76-estale-for-a-new-link.md).

## A second fix, which was undone
A call that does start again checks the directory's permissions first. So the mount dropped the directory's attributes with its first `ESTALE`, and gave a second if the same lookup came before the kernel had been told those,
and the old name's directory stayed locked for 50 ms. That gave such a rename one winner, unless another call came between the lookups.

A tester of names found what it did to readers. While another mount kept publishing a file by `rename` from a busy directory, one plain `open` in ten failed with `ESTALE`: the second refusal used up Linux's one new start, which then found the next file.
With no race, so did an `open` through a replaced link to a replaced file. That is worse than two winners of a rename that replaces, so the second `ESTALE` is gone.
We did not try to spare the name after a second refusal. Requests of such callers carry no number of a thread, so with two readers one can still get the other's refusal. A longer wait for the lock would stall each rename that loses.

A look whether the old directory is locked would not do. A `mkdir` holds the same lock as a rename, and a slow lookup there would fail a plain `open`.

## Cost
The first lookup of an inode by a new name takes a look in `/proc` and one notice, or a second try. If the new name is a rename's source, that rename moves a double, unless it is a directory that has kept its parent and gets another name. So `inotify` on that mount reports no `IN_MOVE_SELF`.

## Tests
The cases named `one_rename_…`, `one_of_two_exchanges_is_lost` and `rename_finds_a_directory_inside_itself`. `unseen_calls_reach_what_has_been_renamed` and `unseen_open_through_a_link_that_has_been_replaced` guard against an `ESTALE` that reaches its program.
`open/W40` lists those that are expected to fail.

## Attack
Two mounts renamed files and directories at random, two levels deep, beside readers, with one mount blind and with neither. Three published one directory by exchange and one file by rename, beside readers and processes that worked inside.
`git` and `rsync` ran in trees that both mounts renamed. No call failed wrongly, and none hung. While a mount exchanges a directory without a pause, a call in that directory on the same mount waited up to 6 s on a loaded machine.
[W42](W42-estale-for-new-names.md) and [W73](W73-double-inside-itself.md) were found.

Five processes on three mounts that see their callers raced for 285 renames of a directory, and two mounts made 3,600 exchanges, with no double winner and none lost. On a mount that cannot see its callers, the second `ESTALE` made a plain `open` fail in one of ten calls while another mount kept publishing that file from a directory that was busy there. That fix has been undone.

With the second ESTALE undone, the readers of a published file got none in the load that had shown it.

## Since then
The rest is refused: [a mount now serves only callers that it can see](../seen-callers.md). io_uring's workers show no system call, and so counted as unseen. Their stacks now tell a rename (`one_rename_by_io_uring_has_two_winners`). Cases above that had `unseen` in their names now run with callers that are seen, or are gone.

## Later
Callers that the mount cannot see are refused, so the open part has gone. The names that a rename may be holding now come from what its own thread was told: see [W202](W202-kernel-acts-on-what-it-found.md).
