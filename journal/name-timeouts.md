# How long the kernel keeps a name

## The problem
To drop a name the kernel must lock its directory, even to mark the name as expired, and a call that waits for the cluster may hold
that lock. Then only the name's timeout lets another client's change go on. We had [closed five ways into that wait](fuse.md#names-and-the-directorys-lock),
and then shortened timeouts for a minute after each sign of trouble. The first collision still cost up to a read lease, and with a
server's fault in the same call the independent check saw the bound passed.

A test now makes the collision on purpose: a lookup holds the lock while it waits for a frozen writer. With a lease of 60 s, another
mount's `mkdir` took most of a minute.

    cargo test -p baton-testing --test posix a_change_does_not_wait

## Options
| | What happened |
|---|---|
| Raise the kernel's epoch (Linux 6.16) when a notice has been stuck for 5 ms (`44fb13f`, removed in `1e13d2e`) | No wait. But it drops every name outright, and the same test lost a `tmpfs` mounted in an unrelated directory. A container's bind mounts would go likewise |
| Walk to the name ourselves and answer `ESTALE`, so that the kernel's second try asks about it without the lock | Not built. It is three round trips a name, and the recall of a listing takes thousands; an absent name also ties up a thread |
| Acknowledge at once, and hold every walk at the directory's permission check until the names are gone | Not built. The lock's holder makes the same check, and we cannot tell it from a walker |
| **One short timeout, always** (`1e13d2e`) | Holds on every kernel and without root, whoever has the lock and why. It replaced 72 lines of wariness |

Attributes and pages keep the whole lease, since dropping them takes no directory's lock. An expired name costs a round trip to the
mount, which answers from its own cache; no server hears of it.

[Long names](long-names.md) later built the third option, as a mount option.

## What it costs
`eaac9ff` on an idle machine of 32 cores, built twice: with `NAME_TIMEOUT` at 2 s, so that the lease decides as it used to, and at
0.25 s. Three rounds in turn, on the directory store. A third build, at 0.1 s, did not fit in the time.

    journal/scripts/walks
    scripts/bench night --tasks-per-second 3 --seconds 15

| | As long as the lease | 0.25 s |
|---|---|---|
| The night, p50 of a task's wait, ms | 55, 55, 43 | 56, 47, 50 |
| p99 | 91, 75, 67 | 83, 65, 70 |
| loading software, p50 | 12.1, 11.9, 10.8 | 12.9, 12.3, 11.5 |
| One compiler, ms a file | 578, 460, 450 | 537, 482, 508 |
| Eight at once | 655, 559, 549 | 650, 594, 592 |
| `stat` from Python, round and round 1,000 names, thousands a second | 376, 374, 364 | 183, 202, 203 |
| 5,000 names | 216, 235, 213 | **10, 11, 11** |
| 20,000 names | 10, 11, 11 | 9, 11, 9 |

The night does not notice, since few of its names came round again within a lease anyway. The compiler loses 6 to 10% by medians,
which is within the spread of its runs. **A loop of `stat` has a cliff, and we have moved it.** Once a pass of misses takes longer than the
timeout, every name has expired by its next turn. At 90 µs a miss that is from about 2,800 names on, where it was below 20,000.
We took that over a bound that holds only mostly. We chose 0.25 s and not 0.1 s to keep the cliff further off, and not 0.5 s
because a lost server already spends most of the 4 s.

## What else a mount adds to a change of names
We expected to find more, since the slowest changes in the independent check were all through mounts. A trace of 40 s without faults, at a load of
110, said otherwise. All four mounts together spent 1.8 s taking things back from their kernels, and 2.4 s holding second tries. They spent
114 s in renames, waiting for the shards, mostly with Linux's one rename lock held. So the slow calls were a queue for that lock.

A rename that we answer with `ESTALE`, to clear names first, joins that queue twice, and one in four did. We tried two cures
(`4b8aff7`, removed in `95bdbc0`), side by side for 90 s at a load of 100:

    baton-check run DIR --faults none --seconds 90 --keep

| Changes of names through mounts, ms | Mean | p99 | Longest | Renames sent back, in a traced run of 40 s |
|---|---:|---:|---:|---:|
| Neither (kept) | 71 | 442 | 1,182 | 376 |
| Promise no names in a shared directory for 10 s after a rename across it | 70 | 411 | 832 | 102 |
| Send a change back only for its own names, or for names that are no directories | 73 | 408 | 1,215 | 154 |

Both sent far fewer back, and neither gained more than two runs differ by. In each run all mounts together waited out a timeout 2 to 4 times, for 0.3 s.
