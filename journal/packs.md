# Trees in one reply, and packs

## The problem
A cold task made 44 requests of the software's shard: one for each directory, and one for each small file. All of them passed through one thread, which needed 9 to 12 s for 4,300 clients. A lone cold program waited in the same way, once for each directory.

The figures below are from four cores of a very busy machine. Trust their counts more than their times.

## Trees
A directory that nobody has asked for is a **guess**. It is cached under ordinary capabilities, so the rules of freshness are unchanged.

- **A lone client guesses for itself,** in the background (`Op::Trees`). On first using a directory it asks for the subdirectories, unless there are more than 16. From the second one used, each use brings 24 siblings. The shard adds what lies below them, loads missing pages together, and waits 250 ms for those.
- **For a crowd the shard guesses,** in the reply to the request that missed. A crowd is eight holders of a listing. It tells only directories that were lately asked for or guessed, and waits for no page.

We did not let every guess ride in the missed request. That call would wait for pages and for encoding, which only a crowd shares.

### The bounds that protect writers
A guess can make a writer wait a read lease for a dead client that never wanted it.

1. An empty directory is not guessed, since it is as a rule about to be filled.
2. A directory is guessed for 8 clients, and 4 more for each that asked.
3. An unused guess is given back after 5 s.

By arithmetic the first two leave a cold task over ten requests, four of them for the empty directories of its search path. So the clients that are passed over serve as a sample. If at least four have asked, and one in eight of the sample, the directory is **popular**: it is guessed for 64 clients for each that asks, even if it is empty.

To give guesses back by a request is unsafe: a late copy would strike out a newer grant. To have the shard revoke them takes two messages for each. So it is one plain message, and the client takes no grant of those directories from a request that it had already sent.

## Packs
A pack is a listing, followed by the layouts of its small files. The shard names the listing's hash, and the listing has each layout's.

| Option | Verdict, by reasoning |
|---|---|
| Store packs as blocks | It needs a format, a writer, and a collector that knows when no client has the hash. None of that buys anything, since the shard can make the bytes again |
| Fetch a directory's pack whole | 9 MB for a task that uses 256 KiB, as in [lean listings](lean-listings.md) |
| Fetch it by stripes of 64 KiB | About 3 MB a task |
| The first client hands the pack to the gateway | Its rivals would wait for a client that may be dead |
| **A hash for each file, and the gateway asks the shard** | About 0.4 MB a task. Nothing is stored, so nothing is deleted |

A client may hold a listing's capability before it has its bytes. Revocations are noted meanwhile, and still apply when the bytes come. A pack that is missing, spoilt or half a second late is asked of the shard as before. Without gateways, the servers' own serve packs, on other threads than the shard's.

| `night --only software`, TLS, two gateways | Requests a task | Busiest thread, ms a task | Gateways' CPU, ms a task | Median wait, ms |
|---|---:|---:|---:|---:|
| Trees but no packs, 600 clients | 45.1 | 2.6 | 0.1 | 24 |
| Packs, 600 clients | 9.8 | 1.1 | 4.5 | 71 |
| Packs, 1,200 clients | 5.8 | 0.96 | 4.6 | 69 |
| Packs, 4,000 clients, which filled the four cores | 3.5 | 0.65 | 3.5 | 461 |

The first row was an accident: the benchmark's wrapper of the host did not pass reads of packs on. It shows that the fallback works.

**Packs move work, and do not save it.** A task makes as many calls of gateways as it made of the shard, and a library client must first dial them. With everything on four cores, and the shard's thread far from full, tasks waited longer. The gain is that gateways can be added.

## What is left
- The last row comes to 2.8 s of the thread for 4,300 clients, and the aim is 1 s. We have not profiled it.
- A hot pack is not spread over gateways, as a hot block is.
- A client keeps a pack's bytes with its capabilities, so it fetches them again after a takeover.
- Each listing is fetched when it is first needed. To fetch a tree's together would save about 20 waits.
- The model of moves knows nothing of giving back. The simulator does, and its random runs use crowds of 0 to 8. But 500 of those read only 40 to 80 packs, so packs rest mostly on their own stories.
