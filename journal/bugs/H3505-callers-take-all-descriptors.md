# H3505: callers took the descriptors that a server needs for its store

Found by an independent test of the system's limits.

## How it showed
With a hard limit of 1,024 open files and 1,500 clients, living servers took 33 shards from each other in 45 s, and a mount that had been there first expired.

## Cause
Seats and greetings were counted from `--memory` alone. Once callers had the last descriptor, the store and the keepers seemed to be away, the shard was taken over, and the crowd followed it.
The expiry had the cause of [L3503](L3503-stand-in-expires-those-it-refuses.md).

## The rule, and the fix
Callers never get what the process needs for itself. `Memory::seats` keeps three eighths of the limit from them, or 2,048 if that is less, in servers and gateways. The process warns at its start if that leaves fewer than 8,192, and fewer than its memory allows.
The first connection of a credential used to pass whatever was taken, so a farm with a credential for each machine had no bound at all. It now has one.

We first bounded memory and descriptors by one number. With a limit of 20,000, that left one credential 8,200 seats, of which each link for blocks took two: too few for 4,300 clients that had fitted before. They are now counted apart.

## Cost
With a limit of 1,024, one credential gets about 460 connections to a server, and with 20,000 about 14,000. The package's units allow 1,048,576, where nothing changes.

## Tests
`more_callers_than_descriptors`, and `a_credential_for_each_caller_passes_neither_the_reserve_nor_the_limit`.
