# L22: `baton down` exited with 0 after losing writes

## How it showed
A mount kept writes for a full store. `baton down` stopped it, they were lost, and the command succeeded.

## Cause
It noticed only mounts that it had to kill.

## Fix
It syncs every mount first. If one keeps writes, it names their files and stops nothing, so that they can still be saved. If writes are lost already, or a mount ends with an error, it stops everything and fails, naming the files or the error.

## Cost
`baton down` fails after any loss that nobody has acknowledged, and a cluster whose store stays full must be unmounted by hand first.

## Tests
The cases `down_with_kept_writes` and `down_names_what_it_cannot_save_and_saves_it_later`.

## Attack
A server's own stop had the same fault with `--witnesses on`: see [L59](L59-stop-with-early-answers.md).
