# W112. `getcwd` lags behind a process's second move of a directory

## How it showed
The check under faults found it on 342ea1ca, once each in the rounds `black-box-rivals` and `black-box-rivals-options`, with seeds 16388 and 16389.
A process gave the directory above its working directory another parent, and `getcwd` was right. Under 0.1 s later it moved that directory again, and `getcwd` gave the path from before.
It was right after 0.2 s in one round, and after 0.02 s in the other. No other mount had moved the directory in between, so the mount had nothing left to follow, as it has in [W9](W9-moved-working-directory.md).

It needs no fault. We had two mounts make and remove files in the directories above both parents, and rename the directory at random, up to 0.08 s apart.
On 342ea1ca, `getcwd` was wrong after 21 of 171 renames by its own mount before which it had been right, and on ec6e746d after 11 of 173. Each that we looked at was the second of two such moves in a row.
With one process and nothing else going on, it was right after all of 91 moves.

## Cause
It is not proven. By our reading, the timeout of the directory's former name is still in doubt, so `Ledger::has_moved` gives the second rename a stand-in for its source.
Linux moves that, and the copy that holds the working directory stays behind until the mount has followed. W9's file supposes the same of its last rest.

## Fix
That reading was half of it. The ledger also kept the old places of whatever might have been renamed, and so began needless moves. Both ended with [the rule of W202](W202-kernel-acts-on-what-it-found.md).

## Test
The case `getcwd_lags_behind_a_second_own_move`.
