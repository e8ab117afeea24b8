# L644. `with-sync` called a task done whose frame was empty

## How it showed
An independent test of the operator's tools found it. A task's tile was lost in an expiry. The task copied the empty tile into its frame and removed it. Another task's `syncfs` took the only error, and the first exited with 0.

## Cause
The recipe relied on `syncfs`, which fails only once for the whole mount after a loss has been mended or removed. An acknowledgement takes that error too.

## Fix
The script opens a file before the task, and locks it after the sync. No descriptor from before an expiry can take a lock, whatever has been reported since. Copies of the old script must be replaced.

We did not make `syncfs` fail once for each older descriptor, as a local disk does. `sync --file-system` opens its path anew, so the old script would have gained nothing.

## Cost
A create, a removal and a lock for each task, whose directory must be writable. A task that runs through an expiry fails, even if it has lost nothing.

## Test
`a_task_fails_after_an_expiry_though_its_scratch_file_is_gone_and_another_has_been_told`.

## The second fix
The fault was the copy. [No mount of the machine reads an incomplete file](../marks.md), and `baton run` takes the place of the script. Its cases are `incomplete_file_is_copied_on_the_machine_that_has_lost_its_writes` and `task_is_called_done_though_it_has_lost_a_write`.
