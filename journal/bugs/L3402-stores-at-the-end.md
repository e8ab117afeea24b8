# L3402, P3204. A restart or a stop lost the last stores into mappings

Independent tests of a whole cluster under faults and of mounts both found it. It is fixed.

## How it showed
A program kept storing into a shared mapping while its mount got `SIGUSR1` or `SIGTERM`. Its last stores got no `SIGBUS`, and were lost. The file was then incomplete on that machine.

## Cause
The mount had the kernel write all mappings back once, and went on lending pages while the client closed its handles.
The rule is that **a client ends only when it has all lent pages back, and can lend no more.**

## Fix
`Core::come_to_rest_for_good` refuses every fetch that needs a loan, and has the lent pages taken back by the path that a replacement and another writer use. That path already goes around fetches in hand, and waits for the write-backs that an old kernel holds back. The refusal is in the core, so no fetch can slip in between the look and the end.

| Option | Verdict |
|---|---|
| Refuse all borrowers | Built first, and it lost every store: a write-back borrows its pages too |
| The replacement's whole pause | It waits for every call in hand, and gives up in an outage or on a full store. A stop must do neither. Not built |
| Fail all new requests | `statfs` would fail, and the next mount would take one that is still saving for dead. Not built |

The same take-back serves [L4368](L4368-stores-of-a-neighbour.md), so the mount no longer has a way to collect all stores while it goes on lending.

## Cost
A mapper gets `SIGBUS` when the stop begins, and not when it ends. That is up to a write lease earlier if the mount has an exclusive lock and a neighbour.

## Tests
`restart_loses_the_stores_of_running_mappers` and `stop_loses_the_stores_of_running_mappers`.
