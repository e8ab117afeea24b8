# P7811. A task of `baton run` cannot unmount a mount on which it has written

An independent test of [L4542's fix](L4542-run-misses-mounts-outside.md) found it. The task made a mount outside its directory, wrote there, and got "target is busy" from `umount`. That worked before the fix. It is open, and nothing is lost.

## Cause
`baton run` keeps each mount open until it has answered, as it does [below its directory](L3202-run-misses-a-late-mount.md). A mount that has gone cannot say whether it stored everything.

## Options
We have built none.

| Option | Why not |
|---|---|
| Do not keep it open | The unmount would work, but the task would get 75, and so would any whose mount an automounter ends |
| Pass over a mount that the task has started | Its crash would give 0 again |
| Have a mount that ends send its last stamp to every task that it has told | This is the likely fix. `baton run` must then wait for a mount that is still ending, and tell that from one that has died |

## Test
`run_keeps_a_task_from_unmounting_an_outside_mount`, which is expected to fail.
