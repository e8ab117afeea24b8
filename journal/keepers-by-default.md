# Keepers by default

## The problem
Keepers end L5, L19, L675, L676, L711 and S10, but only for a file system that has them, and `baton up` started none unasked. Level 17 cannot be undone, and the commands that release 0.2.1 documents must keep working.

## Who gets keepers unasked
| Option | Verdict |
|---|---|
| `baton format` writes level 17, and servers wait for keepers | No copy from before the keepers could exist (L1404). But `format`, `server` and `mount`, as 0.2.1 documents them, would wait for ever |
| Every `baton up` adds them | It would raise an old directory's level for good, where it promises "the settings it had". It would also end a rolling upgrade's way back |
| `baton upgrade` starts them for a local directory | It would start processes that the old release's `baton down` does not stop, and mean two things |
| **Chosen:** `baton up` adds them to a file system that no server has ever joined. All others have the problem `no_keepers` | The level rises before the first record, so no copy from before the keepers has a file in it. The guide does the same by hand |

## A new directory for an old store
The keepers' disks are in the directory, so `baton down A; baton up B --store S` meets three empty keepers. Nothing tells that from an older copy of the store.

| Option | Verdict |
|---|---|
| Found empty keepers without a word | That is L5 again |
| Have `baton down` leave a digest of the indexes on the machine | Not built. It would be a second defence beside the keepers, and `down` on a store that has already gone back would vouch for it |
| **Chosen:** refuse, and let `--trust-store` found them | That option already meant this. It acts only if every keeper is empty, since founding one old and one empty keeper would let them outvote the third (L711) |

## Light enough for many clusters
| One `baton up`, debug build, busy machine | Seconds | Disk | Memory of a keeper |
|---|--:|--:|--:|
| No keepers | 0.85 | 1 MiB | |
| Rings of 32 MiB | 0.97, 1.17 | 97 MiB | 121 MB |
| Rings of 16 MiB, read into a buffer of their size | Not timed | 49 MiB | 26 to 40 MB |

The memory was a vector that doubled while it read the ring. A record that finds no room in a small ring goes through the store, so the size costs only speed, and the depth of `baton keepers repair`.

## What the cases showed
Of 966 cases outside emulated kernels, 27 failed with keepers on a machine with a load of about 300. None was a lost answer.

| Cause | Remedy |
|---|---|
| `baton up` on an older store waited 90 s, blamed a paused server, and left its servers running, so that `adopt` refused (P1600) | It stops the servers that it has started, and gives the keepers' reason |
| Orders gave a keeper one second to answer. So `up` and `keepers add` failed on a busy machine, and `up` took a silent keeper for one without notes (H1601, in a later run) | They wait 20 s |
| `up` with a new store found another file system's rings in its directory, and refused (P1602) | It puts them aside |
| An independent test of `up`: after a first start that had failed, it returned before the servers knew of their keepers (P1700). `--keepers 0` was refused then | A store that has never been served gets them before its servers. If they cannot start, the directory has none |
| The case takes single objects out of a log, or needs a server to serve an older copy | It runs without keepers, and a second case does the like to a replicated log |
| It starts servers by hand after `baton down` or `adopt` | It leaves the keepers running, or uses `baton up` |
| Races of its own, or the load | It waits for the condition |

**The cases that passed were the greater danger.** Five refused a shard's log by a read-only mount over `log/N`, which a replicated log never writes, and two counted commits there. They passed without testing anything. Two more cut the end off a log that had no objects.
We found them by searching for the log's paths. An immutable flag on `index/N` now refuses one shard's log. A bind mount on that file does not: the swap gets `EBUSY`, which counts as an outage.

## Wrong guesses
- **"A keeper's disk is faster than the store."** In tests the store is often a tmpfs, and the disk is shared with compilers. 14,000 commits in a row then took 160 s, and members were so often late that eight cases never saw three open segments. The cases now keep their rings on a tmpfs, so only the independent check tests a keeper's sync.
- **"Renames between shards got slower."** A listing among them waited over 7 s with keepers, twice. In three pairs of runs side by side, the longest of twelve listings took 0.53, 0.69 and 1.59 s with keepers, and 0.44, 0.42 and 1.44 s without. The shards made 9 to 19% fewer changes with keepers, since a transaction waits for the store and then for a note. We take the 7 s for a stall of the disk, and did not trace them.
- **"Emulated kernels can have keepers too."** Four cases of five passed there. On a loaded machine the fifth's handshakes with the keepers timed out for three minutes, so those cases start none.
