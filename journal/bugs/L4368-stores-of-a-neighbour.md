# L4368. A restart lost the last stores into mappings on another mount of the machine

We found it as we looked for other instances of [L3402](L3402-stores-at-the-end.md). It is fixed.

A mount that ends with an exclusive lock makes the machine's other mounts expire. They wrote all mappings back once, and went on lending pages until the expiry, so a running mapper lost its last stores.
The rule is that of L3402: a client gives up its handles only when it has all lent pages back.

Such a mount now calls in its loans, as one that ends does. It lends no page while it owes an expiry, so none can go out again.

The case is `restart_loses_the_stores_of_a_neighbours_mappers`.

## The rest
It still waited only 2 s for the write-backs, since a call that waits for the expiry may be holding them back. What had not come by then was lost, and reported.

Our guess was that the wait was too short. So it now ends only when no write-back has come for 2 s, of which a pause of the mount counts as 20 ms. With that alone, a mount that had been frozen still lost stores in about one run of three.
Its write-backs were waiting for the expiry themselves. Nothing is committed while a neighbour's lock is in doubt, so the rule is that **such a write-back must never need a commit.** Two did.

- One that found the read lease lapsed tried once to regain it, and was then written through. It now goes on trying.
- One that found the buffer full waited for room. 83 MB of 400 MiB were lost so, with no fault but the neighbour's crash. It now gets room, which the pages that are lent bound.

A call on the same file that holds a write-back up, such as a truncate that waits for the expiry, still ends the wait after 2 s. We have not shown that.

The cases are the two `crash_loses_the_stores_of_a_…` in `testing/cases/mounts/endings.py`.
