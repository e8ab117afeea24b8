# H7810. One user's unread socket blocked a shared directory

An independent test of [L4542's fix](L4542-run-misses-mounts-outside.md) found it. No release has it.
A marked process whose socket was full waited in `create` for as long as it lived. The kernel holds the directory's lock meanwhile, so nobody on that mount could create there or list it. Nor could the mount be replaced.

## Cause and rule
The mount waited without bound for room in the socket. The rule is that **no call waits without bound for a user's process,** and that a doubt fails the task's own call.

## Fix
The mount waits for a second. The call then gets `EIO`, and has changed nothing. The next `open` tries again.
Threads of one task could each send the message. A mount now sends it once, so that an honest task is not failed for having many threads.

| Option | Why not |
|---|---|
| Go on without telling | `baton run` could exit with 0 after a loss |
| Fail at once | A starved `baton run` would fail a task that writes on many mounts in a burst |

## Cost
A socket holds 11 messages by default. A task that writes on more mounts while its `baton run` is stopped gets `EIO` from the rest. Each such call still holds its directory for that second.

## Tests
The two cases of H7810 in `testing/cases/commands/run_bystanders.py`.

## Suspicions that were not borne out
`baton run` passed with a stale bind that its task never used, and across the replacement of an outside mount. It cannot miss a mount in a pid namespace that its task is not in, since that refuses the task's `open`.
