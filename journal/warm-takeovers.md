# Keeping caches across a takeover

## The problem
A client drops all that a broken link has sponsored, since it may have missed a revocation. So a takeover made every client cold, and the shard's return did so again.
With 500 clients, a task's requests to the software's shard went from 11 to 44. Packs have made a cold task cheaper since, but not its layouts, nor the directories that no crowd uses.

## Options
The first three were weighed on paper.

| Option | Why not, or why |
|---|---|
| Clients reclaim their capabilities in the successor's grace, as in NFS | It is sound only for a client whose lease lasts until the fence. An idle one's does not, and a resignation lets all of them run out. Thousands would have to come within two seconds |
| Hand the capabilities over, as a move does | It helps only the return, and needs a second commit protocol |
| A version for each directory | It must be stored, must move, and must not be used twice after a blind fence |
| *Chosen:* ask again, with the hash of what one has | It is a conditional read. One mechanism serves a takeover, a return, a broken link and a missed move |

## The design
The homes of a lost sponsor go on a **shelf**, where no call sees them, and the kernel drops them as before. The first call that misses one sends `Reclaim` ahead of itself, for up to 1,024 homes of that owner, the latest used first. A client that never comes back costs nothing.
The shard grants those that are quiet, and leaves out each listing whose hash is the one named. A shelved layout is used again once an inode has been granted that is the same in every field.

The answer consists of ordinary grants, so the rules of the handoff and its model are unchanged. What is new is the two comparisons, and `reclaims.rs` in the simulator reads stale bytes with either switched off.
A compaction changes a layout and not its inode. But it revokes nothing either, so readers already ask again when a block is missing.

## Figures
| | Requests |
|---|---|
| The simulator: a client reads a module in each of 20 packages, cold | over 20 |
| ... after a takeover; after the return | 6; 4 |
| A task of the command below: no fault; a kill and a return | 1.88; 1.67 |

    scripts/bench --mounts 0 --gateways 1 faults --fault none,kill-server --times 2 --only software \
        --clients 100 --tasks-per-second 30 --warm-up 15 --seconds 12

Caches were still warming in that run, and each kill came after its calm wave, which flatters it. We did not run it on the older code, whose benchmark cannot strike that server.
Whole tasks on RADOS, with 40 clients and three strikes of each kind, made 30.6 requests with no fault, 30.6 with a kill and 31.3 with a freeze.

## What is left
A call does not wait for the `Reclaim`. While a successor loads the pages, its first clients therefore ask for a few directories singly.
Directories that are too large or too busy to be listed are not reclaimed. A mount's kernel reads its pages again, from the mount's own cache.
