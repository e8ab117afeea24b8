# L59: a server's orderly stop dropped changes that had been answered early

## How it showed
With `--witnesses on`, the store went away, a `mkdir` was answered, and all servers were told to stop. Each exited with 0, and the directory was gone.
It was also lost with a working store, if its host died and both witnesses were told to stop within half a second.

## Cause
A stop waited a while for the server's own shards to resign, and then succeeded in any case. It did not look at what the server held as a witness.

## Fix
After its shards have resigned, a server waits until the store has what it then holds as a witness, in the log or in its deposit. If that or an early answer of its own shards is still not stored when its time is up, it exits with an error that names the shards.

## Cost
A witness's stop can take a third of a read lease longer, or half a read lease and a second if the store is away.

## Tests
The cases `servers_that_stop_with_early_answers_and_no_store` and `witnesses_that_stop_just_after_the_host_has_died`.

## Attack
Servers that were stopped under load, singly, in pairs or all at once, exited with 0 and lost nothing. So did idle ones with a full or absent store.
`baton down` took no notice of a server's error, and killed it just before it could give one. So it exited with 0 after such a loss, if the mount had died. With witnesses it now waits up to a minute for the servers, and fails if one fails or has to be killed (`down_with_early_answers_of_a_dead_mount_and_no_store`).
With witnesses, `baton down` then still exited with 0 within 4 s, and lost nothing: idle, under load, with a full store, with a paused server, with one or two dead ones, and with dead mounts. After all three servers had been killed with an early answer, it failed and said that writes were lost.
