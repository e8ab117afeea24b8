# E1. Two rounds of the full check failed

## How it showed
On 61f4243, `scripts/check-promises DIR 47` condemned two calls of library clients. A publication got `ENOENT` after its `link` had returned, through a stalled store and the death of four servers.
And a change took 4.11 s of its 4, beside a deaf server and moves. We no longer have either history, so neither cause is proven for that very run.

## Cause
**The `ENOENT` is lawful, and the judge did not expect it.** With witnesses, three lost servers may take an early answer with them. A publication by link is one call of four steps, and its rename
needs the name that its link has made. The judge excused a missing name only if an earlier *call* had made it. A history that was written by hand to this description was condemned too.

**The late change is probably the backlog after a takeover.** We deafened a server twelve times, twice over. With four cores to themselves, most syncs that waited ended 2.5 to 2.75 s after the fault began, and none took over 3.17 s.
That leaves about a second for all that has queued up. Beside a second cluster on the same cores, 416 calls were late.

**Later rounds, one at a time.** Five rounds on 2da1cc48 had 18 late calls at a load of up to 540. Four of them (seeds 8311, 8312, 8390 and 8391) were run again on later commits, each alone on four cores,
which its load keeps busy, and had none. The closest took 3.87 s of its 4 after all servers had restarted: they served after 1.3 s, took changes after 2.4 s, and then worked off the queues for contended names.
Seed 4700 had four late calls, which were [H55](H55-truncate-behind-a-take-back.md), and seed 4791 showed [H56](H56-second-lease-after-a-move.md).

## Fix
The judge accepts that `ENOENT` only if the link returned while its answer could be in memory alone, the client had not synced since, and it reported the loss.
Nothing was changed for the late change. The bound stays, and a machine that is short of processors can break it.

## Cost
None.

## Tests
`a_publication_misses_its_own_link_only_if_three_servers_took_that`, with one lawful history and five that must be condemned. Seed 47 has not been run again in full.
