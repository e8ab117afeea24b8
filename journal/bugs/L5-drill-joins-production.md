# L5: the restore drill joined production

## How it showed
A drill's gateway took production's blocks, its mount removed production's files, and its servers deposed production's. After a move of the store, a server that was left on the old one served on.

## Cause
`adopt` kept the id, the authority and the roster's addresses. A store in one piece could also be copied without `adopt`.

## Fix
`adopt` draws a new id, makes a new authority, and clears the roster's addresses and gateways. Every greeting carries a digest of the id and of the stores' sites, so a copy is another cluster even before it is adopted.
A server refuses a store of which only one half has left the site that the superblock records. A process that is answered by another file system logs both. `adopt` refuses a pair of halves that belong to two file systems, and metadata whose log is growing. `baton down` on a copy of a local cluster's directory no longer stops the original's processes.

## Cost
After `adopt`, credentials must be issued again and mounts made again. Moving the data store alone now takes `adopt` too. It reads the logs, and takes two seconds longer. The store's format is 10, and the wire's version 11.

## Tests
The five cases of L5, and the drills and moves of `testing/cluster/tests/stores/procedures.rs`, in directories and on two Ceph clusters, with and without `adopt`.
