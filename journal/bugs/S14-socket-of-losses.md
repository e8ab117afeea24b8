# S14: any user could take the socket of `baton losses`

## How it showed
A user who took the socket's name before a mount started kept that mount from answering, so no loss could be acknowledged on it.

## Cause
The name is in the abstract namespace, which has no permissions, and follows from the mount's device.

## Fix
A mount that finds its name held by another user adds a random number to it. The command finds such names in `/proc/net/unix`, and as before believes only root and the user who mounted.
A socket under `/run` would not do for a mount that an ordinary user makes.

## Cost
None while the usual name is free.

## Tests
The case `another_user_takes_the_socket_of_losses`.
