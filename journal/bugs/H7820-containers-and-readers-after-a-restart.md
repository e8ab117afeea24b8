# H7820 to H7826, L7825: containers and readers after a restart

An independent tester found these while trying to break the fixes of [L4642](L4642-mounts-through-a-restart.md) and [L4649](L4649-holders-and-bystanders.md). The first four came with those fixes, and 0.3.0 has none of them.

## Fixed
### H7820: a restart shut a plain container
A container with a mount of its own ended while the mount was down, and a plain one started. That got `ENOTCONN` for good.
The note knew a copy by its id, which Linux uses again at once. It now has the copy's unique id too, and a line is passed over only if both unique ids are known and differ.
We walk to the copy through the cache alone, so that no stuck file system holds the look up. Before Linux 6.8, or if that walk fails, the container is still shut (H7826).

We did not know a copy by its namespace's inode number, which is used again too, nor by its processes or their root, which can change while the copy lives.

The tester's case waited for an id to come again by chance, and our first copy of it passed 3 of 3 times without the fix. `restart_shuts_a_plain_container_that_began_during_the_outage` now starts containers until one has such an id.

### H7822: a container's mapping stopped the machine
A reader in a container had mapped the file of a dead mount's exclusive lock. The search looked at no mappings in containers, so the file was "in use by nobody whom we have seen", which counts as held.
Only in that case, a second search now looks thoroughly into containers too. A frozen container can hold that up, so it has a thread of its own, and there is one at a time. After five seconds the doubt stays.
It counts their sockets and threads as well, so a holder that hides in a container is not cleared by the reader. A holder in a loop device beside such a reader is missed, as beside any other (L4461).

Beside such a reader, a descriptor that waits in any container's socket keeps the machine stopped, as one outside containers does (H4647).
So our new cases failed when we ran eight at once, each of which looks like a container to the others. They now count only the time in which no socket has a descriptor.

It costs a second search for as long as a holder stays hidden. The tests are `a_containers_mapping_stops_the_machine_after_a_crash`, and the two cases of a lock in a container beside it.

### Processor time beside containers
The tester measured 16% of a core for an idle mount with 200 inner mounts and 30 containers, against 4% before. Each mount of a copy was compared with each of ours, and is now looked up by its path. On cores that other work had filled, one run each gave 7% before and 4% after.

## Open
| Id | Cause | Why it stays |
|---|---|---|
| H7821 | A reader is in doubt if the lock's taker ended before any mount could compare their descriptors (W43), and the doubt passes to what it starts | To follow only proven holders would bring L4649 back for a script that reads its locked file beside another reader. That the reader is older than the taker proves nothing, since a descriptor can be inherited from it or sent to it |
| H7823 | The note of a container's mounts is up to a second old | An unmount and a mount that the crash has detached leave the same table, and to trust that is L4642 |
| H7824 | By the tester's reading, the file is planned at once again and again, and each time the deputy queues all its pieces, although earlier tasks wait at the same pages. 0.3.0 stays at 4 processes | We had no time. A drop cannot simply be skipped, since pages can have come back behind the one that waits |
| L7825 | What [L4368](L4368-stores-of-a-neighbour.md) left: the collection of stores gives up after two idle seconds. With a server paused for 8 s, 5,318 to 12,849 of 76,800 pages were lost in 3 of 3 runs, and beside a `pwrite` up to 22,782 in 3 of 11. `syncfs` told of it. 0.3.0 loses them too | We had no time, and have tried nothing |

Each has a case that is expected to fail. That of L7825 pauses the server.
