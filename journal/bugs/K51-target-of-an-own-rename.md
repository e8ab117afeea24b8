# K51: a mount missed the target of its own rename

## How it showed
Once in 1.7 million calls of the check, a mount found the target of its own rename missing after another mount had seen it.

## Cause
It is not proven. Nobody revokes a mount's own change from it, so its kernel must stop trusting the absent name first. At that time the mount saw to this by answering `ESTALE`,
guessing which thread was on its second try, and holding that thread for half a second at most.

## Fix
Commit 5a303705, of the same hour, deleted all of that. A change now makes its names doubtful and shuts their gates before its request is sent, and the client gives up its own copies when it sends it.
The one timer that was left on this way, for [a starved thread's name](W10-loose-names.md), is gone too. The later runs of the check, which judges this in every round, have not met it. We count it as fixed.

## Cost
None beyond W10's.

## Tests
The model in `cores/kernel-cache` finds a stale name if that step is left out (`OwnChangesKeepNames`). The case `own_rename_is_seen_first_elsewhere` aims at it through real mounts, and has never failed. It stays as a guard, and the model is the test that fails without the fix.
