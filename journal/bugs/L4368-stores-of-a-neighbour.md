# L4368. A restart lost the last stores into mappings on another mount of the machine

We found it as we looked for other instances of [L3402](L3402-stores-at-the-end.md). It is fixed.

A mount that ends with an exclusive lock makes the machine's other mounts expire. They wrote all mappings back once, and went on lending pages until the expiry, so a running mapper lost its last stores.
The rule is that of L3402: a client gives up its handles only when it has all lent pages back.

Such a mount now calls in its loans, as one that ends does. It lends no page while it owes an expiry, so none can go out again.

It still waits only 2 s for the write-backs, since a call that waits for the expiry may be holding them back. What has not come by then is lost, and reported. A wait that lasts while write-backs keep coming would be better.

The case is `restart_loses_the_stores_of_a_neighbours_mappers`.
