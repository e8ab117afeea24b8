# W71. A mount that takes no early answers is shown a directory's early times

## How it showed
The check under faults found it. In [the round with seed 9112](E6-round-9112.md), every server died while the store refused the logs. Afterwards some syncs of the mount without a loop device gave `EIO`, although none of its writes was lost.

## Cause
D14 says that such a mount, like one with `dirsync`, gets no early answer. But a change that another mount was answered early has moved its directory's times and link count, and every path through that directory needs its attributes.
So the mount is shown them. When that change is lost, it reports the loss, as does every mount that has seen one.

## Fix
At first there was none. While the store refuses, a shard has three answers to choose from, and each breaks a promise:

- The early times break D14, if three servers die.
- The stored times lag for as long as the store refuses, behind a change that has returned (D43).
- An error or a wait closes every path through the directory (D31, D15).

The first does harm only after a second fault, and then says so.

We tried the error: a directory whose inode had any change that was answered early and not stored could not be read by such a mount. One `create` by another mount then made `stat` of its directory fail for as long as the store refused,
and `a_client_that_wants_no_early_answers_is_shown_nothing_that_is_not_stored` failed. Linux asks for a directory's attributes in the same way for a `stat` and for a path through it, so a new name in the root would close the whole mount after a single fault. It was undone.
The stored times would be worse: a program that goes by them would take a directory for unchanged, with no error, after a single fault. No fourth answer exists, and the early one was given before the refusal was known.
A reviewer of this argument found no other way but to give no early answer at all, since every change of names moves its directory's times, and such a mount can come at any moment. That is `--witnesses off`.

Witnesses are to become the default, so D14 has since been restated, and we took the error after all. It needs a `dirsync` mount, a store that refuses the logs, and a change in the first moments of that.
The table of directories that had changed more than their times is gone with it. We also found that a `CatchUp` or a permit was answered to such a mount with an early mark, though it showed nothing. No reply has one now.

## Tests
`such_a_client_is_not_shown_a_directorys_early_times_and_so_has_no_loss_to_report`, in the simulator's `refusals.rs`. `baton-check` excuses no report of a loss any more. With witnesses it lets such a mount fail a path through a directory in which a change of a name is stuck.
