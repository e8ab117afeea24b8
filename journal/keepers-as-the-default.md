# Keepers as the default: the simulator, slow members, and what a commit costs

[Keepers](keepers.md) were built as an option. The simulator's stories and most of its seeds still ran on a log of objects, and nobody had timed a commit by itself or on separate machines.

## The stories
With three keepers forced on, 31 of 310 stories failed, and so did one more of those at scale.

| Option | Verdict |
|---|---|
| Leave those that fail on objects | They are the stories of a store that refuses, which the default would then not have |
| Rewrite each for an open segment | Most need the store to refuse the very next commit, and with a segment it cannot |
| **Run every story on both logs, and those with one keeper away, so that each commit is a drain** | Chosen. Their demands stay as they were. Five whose subject is a fence, the note of the end or an extended lease stay on objects |

Several that passed had held writes of `log/`, and so had tested nothing. They now hold whatever can commit a record. Three failures were faults of the product.

- **H1621. On a store that takes longer than a read lease for each write and read, a shard served nobody.** It took no record while the oldest undrained one was a lease old, which on such a store is nearly always, so its own lease never lasted. That limit now grows by four times the shorter of the last two drains.
- **H1622. Renames across shards starved each other on a slow store.** A rename's turn is a multiple of the log's latency, which only hurried drains had fed, by an eighth at a time. Every drain now counts. A snapshot among constant moves, which had passed its bound in one seed, keeps it since then too.
- **P1623. A host whose log was refused lost its shard, and with it its readers.** With keepers it serves on for a lease after its log has stopped, and the monitor took that for a recovery.

One is open (H1625). After a takeover and a resignation, a read waits 340 to 500 ms for a dead writer in a fifth of the seeds, on either log, and the story's bound is 500.
We guessed at a race with the record of that writer's silence, and killed the server 250 ms later. The read then took 1,058 ms, so the guess was wrong, and we put the story back. The times fit a moment in which the successor was unsure that it could be heard.

The story of 2,000 clients demands that moves at most double the 99th percentile of a sync.

| In the simulator, ms | No moves | A move every 2 s | The longest pause |
|---|--:|--:|--:|
| Objects | 4.2 | 4.2 | 3.8 |
| Keepers | 1.6 | 3.5 | 8.1 |
| Keepers, after the changes below | 1.6 | 3.4 | 5.2 |

**So keepers miss that ratio, at 2.1,** although every figure but the pause is better. The slow syncs fall in the 20 ms after each move, and we did not trace them further. The story holds both logs to the bound that objects give.

Seed 2360 of `--keepers` no longer ran out of steps when we came to it, since the cores had changed. Its presumed cause was real by reading: each message that a rule held woke all that were held. Only the first does now.

The cores' campaign had excused any missing run after a repair. It now excuses only a run that the store lacked *before* the repair, or an index that was trimmed too far by then, and asserts that each backup was whole. 6,000 seeds pass.

## What one commit costs
On this machine a write and `fdatasync` of 4 KiB takes 0.09 ms, and three at once on the one disk 0.2 to 0.25. With two round trips on loopback and three FUSE requests, the roofline of a `mkdir` is about 0.55 ms.
At a load of about 20 on 32 cores, with TLS and all processes on four cores, a `mkdir` took 1.26 ms. The processor time for each was:

| Mount | Shard's thread | The server's other threads | Each keeper |
|--:|--:|--:|--:|
| 0.39 ms | 0.29 | 0.05 | 0.145 |

A trace of system calls showed no timer in that path. A keeper makes six calls for a commit, and nearly half of its samples are in waking, sleeping and telling the virtual disk. The shard's profile is flat.
`O_DIRECT` with `O_DSYNC` saved 0.01 to 0.04 ms of processor time and none of waiting, and some file systems refuse it, so we left it out.

One program then made and removed directories through faults, with TLS and the store in memory, at a load of 160 to 190. Each is one run.

| The longest `mkdir` and `rmdir` together, ms | Calm | A keeper freezes | One is killed | The server is killed |
|---|--:|--:|--:|--:|
| Three keepers | 20 | 49 | 25 | 2,128 |
| Four | 21 | 52 | 24 | 2,124 |

**We have not shown 1 ms for a name and 2 ms for a small file.** That needs an idle machine, and these runs had none, nor RADOS or S3.

## On separate machines
At full size a sync took 0.5 ms, and an append 6 to 12, with a 99th percentile of 33 to 65. Each of these came from those runs.

| What was seen | Change | Its gain by itself |
|---|---|---|
| A hot shard made only 90 appends a second, and a create waited for three | Appends of objects stop overlapping beyond 128 edits, and that rule had been applied to keepers. About eight now overlap | By arithmetic, a change waits 1.1 appends and not 1.5 |
| A member on a starved host took 16 to 23 ms, and was never late | Spares take notes too, so the owner has a mean of each keeper's last 16. It changes members if that would halve the wait | In the cores' story, from 9 ms to 4 |
| The limit of 40 ms ended 10 to 24 segments a second, and some shards always committed through the store | At 40 ms the owner only drains. A member is left out only if that drain beats it | In the cores' story, a stall of all disks ends no segment |
| Each step of a move or a rename waited for a run and then for the swap | An awaited drain leaves its records in the index, and the next one stores the run. It also begins with the append | The pause above, from 8.1 ms to 5.1 |

The next night at full size had three times the load, and other changes too, so these are gains of all of them together.

| | Before | After |
|---|--:|--:|
| Appends a second, of all shards | 2,000 | 4,000 to 5,400 |
| An append's median; its 99th percentile, ms | 6 to 12; 33 to 65 | 5.8 to 8.2; 46 to 131 |
| New segments a second | 7 to 24 | 0 to 2 |
| Shards that committed through the store | 1 to 11 | 0 or 1 |
| A create's median, ms | 26 to 36 | 23 |

Beginning the drain with the append was wrong for a group of several records, or for edits that had yet to be appended. That drain lacked them, and was only in the way of the next (H1626). A seed showed it, as a rename that took 1.9 s among five moves. An awaited drain now begins once its edits are appended.

With no spare, a slow member could be passed by committing through the store. By those figures that takes about 16 ms too, so we did not build it.
A record that is appended just as a frozen member's drain begins now waits for two drains. That is within 50 ms and one drain as long as a drain takes less than 50 ms.

More appends would have meant more checkpoints, since one was forced every 4,000 records however large the state. With keepers that rule now counts runs, of which a busy shard stores about ten a second. That rests on arithmetic, and we did not time it.

## Two old disks (L1701)
An independent test cut the power of everything, and put older copies of two rings back. The third keeper was up and had every record, yet the last ten answers were lost in half of the runs.
A successor took the longer log of the first two named disks that answered, since only one old disk had been allowed for. It now also waits for each member that it is in touch with. That costs nothing, since it has just had to hear from all of them.
If the disks of all members that answer are old, nothing can show it: they look like disks that never got the records. The protocol lists that among its assumptions.

**That was wrong, but for the newest copies.** The owner knows which notes each member has synced, and only did not write that down. From level 18 each index does, in three numbers, at no further write. A member that tells of an earlier note has provably gone back, and a successor needs one that has not. Otherwise it waits, and `baton status` says why.

| Option | Verdict |
|---|---|
| Distrust a member whose log ends before the index does | No stored change. But after a power cut, three members that were merely slow would need an operator |
| End a segment once a member is some swaps behind, so that the bound is implied | No stored change, but a fast store would end segments that are healthy |
| **Store the swap that each member has noted** | Chosen. It never accuses a sound disk |

Old disks still count towards the two that a closing needs, so two old disks and a sound one serve as before. The keepers' campaign, which demands that a healed log serves, passed 12,000 seeds.
What is left is a copy of every disk from the last two drains before everything stops. No stored change can show that: the store and the disks then have exactly the bytes of a stop at the copy's moment, which must be served. The story `three_disks_that_are_no_older_than_the_index_lose_an_answer` is expected to fail.

The rest of L710 has the same shape. Between two drains an owner gets no byte from the store, so it cannot tell one that has gone back. Only a request to the store for each commit could, and keepers are there to spare that.

## What cannot be made more available
**A takeover needs all three keepers once two have restarted or are away.** Keepers 0 and 2 note an answer while keeper 1 is cut off. Then the store and disk 0 go back to just before it, and keeper 2 is away.
Keepers 0 and 1 and the store now have the bytes of a healthy cluster whose keeper 2 has died. It does not help that keeper 1 has never restarted, since it cannot know what it has missed. So any rule that serves the second state serves the first, and takes an answer back.
Five keepers are the remedy, since any three that have caught up vouch.

**A server that restarts while most keepers are away admits no client.** It could take the revocations from a server that has kept running. But that one may have missed a revocation which the store has lost since, so this would widen an assumption.
It would also gain little, since such a server can take no shard until the keepers are back, and the running servers and gateways carry its clients' blocks. We did not build it.
