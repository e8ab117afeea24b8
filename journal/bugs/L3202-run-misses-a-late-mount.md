# L3202, P3208: `baton run` did not answer for all that its task could reach

**Found by** an independent test of mounts.

## How it showed
- L3202: a volume was mounted below the directory after the task had begun, as an automounter does. That mount crashed with a frame in its buffer, and `baton run` exited with 0.
- P3208: with a file or a snapshot bound below the directory, it ran no task at all.

## The cause
It read the table of mounts once, and opened each mount point as a readable directory. A snapshot gave no stamp.

## The rule and the fix
`baton run` answers for every mount at or below its directory to which a path leads at any time during the task (`tools/baton/src/run/reach.rs`).
- A thread watches the table, and opens each new mount. The descriptor keeps an automounter from ending it before it has answered.
- A mount that was met only during the task passes if its stamp says that it has never had a mishap, or if it is another bind of one whose stamp we took before.
- One that has gone before it could be opened is a doubt, and gives 75.
- Mounts are opened by `O_PATH` and known by their ids, so their kind and mode do not matter. One to which no path leads is left out until one does.
- A directory with an automounter and no mount yet can now be used. Our kernels have no autofs, so that branch has no test.

## Options that lost
- **Reading the table again only after the task.** It misses a mount that crashed and was unmounted, and one that an automounter has ended.
- **`syncfs` on a late mount.** It fails for losses from before the task, and takes the one error that another program is owed.
- **Watching every mount of the machine.** A dead mount of another show would fail every task.

## Cost, and what is left
A task cannot unmount a mount below the directory, which was already so for those that were there before it. A late bind of a mount from elsewhere that has ever had a mishap gives 75.

Linux tells an ordinary user that the table has changed, and not how. So a mount that comes, loses a write and is replaced or unmounted, all while `baton run` alone is stopped and its task runs, goes unseen.

## Tests
`testing/cases/commands/run_reach.py`. All three fail on `48cf456b`.

## What an independent test of this fix found
All four are also in 0.3.0, and come from choosing mounts by their paths in one table.

| Id | The mount that was missed | Now |
|---|---|---|
| L4543 | One that came below the directory after the task had renamed that | Fixed: the directory is kept open, and its present path counts too |
| L4546 | That of a working directory which another mount had covered | Fixed: the directory is opened as it was given |
| L4542 | One that the task binds in a mount namespace of its own, from outside the directory | [Fixed later](L4542-run-misses-mounts-outside.md) |
| L4544 | A bind that lasts only until the task has opened something in it | The same |

The last two need the task to reach a mount that lies outside the directory. Answering for every mount of the machine would mend them, and would cover symbolic links too. But we would have to keep all of them busy, so no automounter could end any while any task runs, and one frozen mount would stop every task. The remedy is to give a directory that is above all of the task's mounts.
