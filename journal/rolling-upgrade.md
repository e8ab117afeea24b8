# A farm that upgrades while it renders

## The problem
[Levels and the wire's negotiation](levels.md) were built when no two releases could talk to each other. So `operations.md` promised a rolling upgrade that nobody had made.
No connection had had two versions at its ends, and no level had been raised under load.

## Where the old release comes from
| Option | Outcome |
|---|---|
| Check a binary in | Not built. It has 45 MB, and is for one processor and one C library |
| A checkout with a target folder of its own | Not built. It compiles every dependency again |
| **`git archive`, compiled against the dependencies of `make build`** | Chosen. It compiles 17 crates, in 13 minutes of processor time on a machine whose load was 150 |

Cargo runs `scripts/build-last-release` as the wrapper of our own crates. That gives their files names of their own in the shared folder, and lowers only their optimization.
The test runs the script, so the build overlaps the other tests. In a shallow clone it fails, and says to fetch the history.

## Where the next release comes from
0.2.1 has the wire and the level of 0.2.0. An upgrade to it negotiates nothing, and raises nothing.

| Option | Outcome |
|---|---|
| A feature of Cargo's, or a patched copy of the tree | Not built. Each range of versions would be one more build of every crate |
| A hidden flag | Not built. A user could make a store that no release opens |
| **Two variables that only a debug build reads** | Chosen. The tests have that build anyway |

A number alone would pass even if the two ends disagreed. So the wire of tests inverts the length of every message, and the level of tests adds a byte to every sealed value.
That level is 9999 and not 16, so that no later release can take such a store for its own. Even a debug build formats at 15.

## The test
`testing/cluster/tests/upgrades` has three servers, two gateways and three mounts, with TLS. They go to this release, back to 0.2.0, and on to the release of tests, one process at a time and in two orders.
Then the level is raised, and each server is restarted, so that logs of both levels are replayed. That is 28 restarts. One mount keeps 0.2.0 throughout, with a lock, a file without a name, and synced appends.

A night has a fixed list of mounts, and a mount must be drained before it is replaced. So the load is a series of nights of ten seconds, which overlap, and each step begins while one is young.

These runs had four cores of a machine whose load was 100 to 190, and a debug build for both new releases. A task makes 570 calls. No answer was wrong, and no call or move failed.

| Runs | Tasks | Calls | Moves | Longest append with its sync | Longest wait of a task |
|---|---:|---:|---:|---|---|
| One on a directory, nearly alone on its cores | 1,600 | 912,000 | 320 | 0.28 s | 1.4 s |
| Three on a directory, at the same time as the next | 7,600 | 4,332,000 | 1,520 | 3.1 to 3.9 s | 21 s |
| One on RADOS | 2,600 | 1,482,000 | 520 | 2.5 s | 17 s |
| Twenty with half that load, two at a time, beside other work | 17,100 | 9,747,000 | 6,840 | 0.31 to 4.6 s, and 0.56 s at the median | 1.1 to 31 s |

The long waits came when those cores were shared with other clusters. We have no figure for RADOS on quiet cores. The test keeps the lighter load, and takes a little over three minutes.

We expected the first run to find a fault of the product, and it found only a poor message. `baton upgrade` asked the first server, which if it was old could not name the others. It now asks the newest.

### By hand
| Run | Outcome |
|---|---|
| Direct mounts and 60 library clients of 0.2.0, in a volume with snapshots. Four servers changed release seven times, four of them by `kill -9`. Witnesses went on, off and on, and the level was raised | 2,290 tasks and 220 moves, with no wrong answer and no failed call. Switching on took 16 s, and off 2 s. The old `fsck` and `gc` then stopped, and named the level |
| `scripts/check-black-box`, changed so that each node takes the other release at each start | Every promise was kept in two runs, with 182,953 operations and 36 faults. It conceded W9 eight times |
| `e4e4725c` and the new build took turns on one store six times. Each was killed whole amid synced writes, renames and moves. Then came `baton upgrade` | Nothing synced was missing after any turn, and `fsck` found nothing. That was 16,850 files on a directory, and 4,444 on RADOS. Afterwards the old server and gateway stopped, and named the level |
| A frozen server woke after the others had gone on by two versions of the wire | It took no shard, but logged only "lost touch". It now says why it is turned away |

## The simulator
A third of its seeds went from level 12 straight to 15 in mid-run, and it checked that no seal came too early. It did not check what was under a seal.
With `--levels` the cluster passes each level, its servers hear of each a second apart, and every record, checkpoint and page is decoded.

With the gate of level 13 taken out, the plain runs passed 20 seeds of 20, and `--levels` failed 17. Unchanged, it passed 1,000 seeds, with 4,824 moves and 628 takeovers while the servers differed.

## When the servers' own credential expires
Expiry had been tested only for mounts. If one server's credential expires, the others take its shard. But servers share a file, so all expire together, and then one of them takes all shards.
Its shards call each other through its own port, and it refused those calls too. A rename between two of them hung for 67 s, until we renewed.

| Option | Outcome |
|---|---|
| End such a server | All would end, and every call would wait |
| Fall back on the credential that a server signs for itself | An issued one would then never expire |
| Hand messages over inside the process | Not built. It is a second path for every message between shards, for the sake of a rare state |
| **Show the self-signed one only to itself, and only after expiry** | Chosen. One server serves everything until the renewal, and `status` names the credential |

A server or gateway with an expired credential also joined, and the server stayed on the roster. Now it does not start, if a running server's clock agrees with its own.
And `statfs` on an expired mount gave `EIO`, where other calls give `EKEYEXPIRED`.

## Not shown
No upgrade has been made on separate machines, or with thousands of clients. The wire of tests changes how messages are framed, and not what they mean.
