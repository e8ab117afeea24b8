# L4542, L4544. `baton run` missed a mount that its task had bound from outside

[An independent test](L3202-run-misses-a-late-mount.md#what-an-independent-test-of-this-fix-found) found both. The task bound another mount below its directory, in a namespace of its own or for a moment. That mount died with the frame, and `baton run` exited with 0.

## Cause and rule
It chose mounts by their paths in one table. The rule is that **it answers for every mount on which its task writes,** and only the mount knows that.

## Fix
`baton run` sets its soft `RLIMIT_LOCKS` to a random value, which names an abstract socket. Every descendant inherits that, and Linux does not enforce it.
Before a mount lets a marked process open a file for writing, it sends its device and its loss stamp there, once for each task (`nodes/mount/src/supervisors.rs`). `baton run` opens that mount by any path, and checks it with the others. If no path leads to it, the status is 75.

## Options that we did not build
| Option | Why not |
|---|---|
| Answer for every mount of the machine | One frozen mount would stop every task, each task would flush them all, and no automounter could end any |
| Poll the tables of the task's processes | A short task would be missed |
| Learn whether the task has made any mount | Linux tells no ordinary user |
| Have the mount signal the process whose number is in the mark | Any user could have root signal anybody |

## Cost
Each `open` for writing reads one file of `/proc`, which took 15 µs from Python. We have not timed it through a mount. A task that writes on a mount outside its directory now waits for that one too, and keeps it busy. One that writes on a mount which only its own namespace has gets 75.

## What is left
The mark does not reach a mount of 0.3.0 or one in another network namespace. It is lost under a hard limit on locks, or if the task resets its limits, as `sudo` can. Those keep the old protection, by paths.

## Tests
The cases of both in `testing/cases/commands/run_reach.py`.
