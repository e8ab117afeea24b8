# The simulator

## The problem
A stale read across a move needs three or four things to happen within a millisecond of each other. On real processes
that is rare, and when it happens it cannot be made to happen again. [The model](model.md) visits every order, but of a
sketch. We needed the real code, many orders, and a failure that repeats.

## The decision
The real shard, the real warden and the whole client library run on one thread in virtual time, and one seed decides
everything else. We run the library, and not only its core, because renames, reads and retries are plain `async` code
above the core. That cost an executor of our own, of under 200 lines.

The checkers see only what clients were told and which faults were in force. A fault must say whom it troubles, and
nothing else is excused. Each seed draws tiny limits (pages of 200 bytes, a log of four records) and a subset of the
calls and faults, so that a hundred calls split pages and trim the log, and no fault always hides another.

The stand-ins for the network and the store keep their contracts and nothing more. The dialer is less helpful than the
real one, and the store lands writes up to ten seconds after their callers gave up.

## Passing seeds prove little
So we switch a defence off and count the seeds that notice. With the first workload, five of the nine rules could be
switched off and no seed in a thousand failed: its files were too contended to be cached, and its faults took whole
machines. A second workload keeps one cached file moving and holds up single messages for about a lease.

    cargo run --profile sim -p baton-sim --example power -- 1000

| Without | Seeds that fail | Without | Seeds that fail |
|---|---:|---|---:|
| A lease counts from sending | 24 | A broken link drops the cache | 165 |
| A move caps the lease | 61 | Completion records | 610 |
| Only the importer adopts | 15 | The size check | 119 |
| An adoption names its move | 7 | The fence | 36 |
| Late grants are refused | 11 | Fences are never trimmed | **0** |
| Leases move | 16 | A resigner waits | 14 |
| Revocations move | 25 | What is sent ahead stays dirty | 4 |
| A successor waits | 21 | | |

Random runs still never notice a trimmed fence. Only its story does.

## Bugs hid behind an excuse or a missing fault
At one point 20,000 seeds passed, and the system still had twelve of the bugs in [the list](runs-of-the-checks.md#what-it-found).
Most took a new fault or a narrower excuse, and not more seeds.

- **Any trouble of a writer excused a missed write.** [A review](handoff.md) found a stale read that lived in that
  excuse: a link that broke for a moment during a move. We narrowed it to troubles of a quarter of a read lease or more,
  put the bug back, and 8,000 seeds still passed. It took a workload with a slow, lone writer: then 34 of 3,000 seeds
  failed with the bug, and 2 failed *without* it. The fix had a hole of its own.
- **Buffered creates were run only without the faults that silence a client**, because the checker of names had no
  notion of a create that may be lost. Now a create that nobody has seen or synced, by a client that may have expired,
  need not have happened. It is tried only where another call depends on it, or each dead end of the search would be
  repeated for every subset of them. The window is one round trip long, so faults lie in wait for a create.
- **Shards never ran out of room.** Adding that found two bugs in the client.
- **A known edge had no test.** We had written that a late write could bring back a removed directory, and that it
  hardly mattered. [Its first story lost a file](log-and-pages.md).

## Wrong guesses
- Our first fix for a buffered create that had been refused made it again after *any* loss. A lease can be lost after
  the birth, and the create then failed with `EEXIST` against itself. Two seeds in 50,000 showed that.
- Carrying write leases across a resignation made the successor take a live writer for a silent one. The review caught
  that before any seed did.
- Some failing seeds were the checker's fault, and each was traced before we said so. A refusal for want of room can
  arrive after there is room again, and takes the writes behind it along. The history now records that moment, so the
  excuse did not have to be stretched in time. And 148 appends made at once through a buffer that holds one are slow by
  queueing alone, so that workload now makes them in turn. A shard that was full did wait for a timer, though, and we
  fixed that.

## Old seeds, new timing
A change to the protocol's timing deals every seed afresh. After [the work on the time bound](time-bound.md), 4 of 30,000 seeds with buffered
names failed, at 1724da4.

- **A stale read** (17312). A healthy writer's request waited at a shard that was stuck in its replay, and so could not redirect it. The true
  owner prodded the writer, who had nothing to answer yet, let that link go idle, and was taken for silent. A prod now says where to go (b17ae64).
- A mark that a change was waiting stayed behind when its subtree left, and held a writer up for a second when it came back (11946, cef80c0).
- Two were the audit's fault (12483, 21697). A dead client's transaction had waited for another dead client's write lease, and committed
  in the middle of the final walk. The audit now waits for transactions, and fails if one never ends (6a0ca58).

Further campaigns failed twice more. The same mark outlived a change that was refused, so now a writer waits only for its own revocation (48742, 34b9c95).
The other, 45671, was [a writer that nobody could tell of a move](handoff.md#a-writer-that-nobody-could-tell).

## What it cannot see
There is no kernel (only a cache that behaves like one), no real socket, no relay, no TLS and no balancer, and work takes
no time. So its latencies show what waits for what and nothing of CPU. [The independent check](independent-check.md)
covers those, and found a stale read behind a silent relay that no seed could have. It also found that the margin for
drift, added again by every move, compounded. Seeds could have found that, but none moves a lease a hundred times within it.

## Judging a history that loses an answer
A run in which three servers took an early answer with them used to skip every other checker. Teaching each checker about lost answers would have given
each a new excuse. Instead the history is judged twice by the checkers as they are: as it stood before the first such fence, and whole, without the
changes after each fence's last edit and without the reads that may have shown them. So a lost change must be gone, and every other must stay. The price
is that a client which was shown a lost change counts as evicted from then on, although it expires only if it lost a hold.

That found one defect at once. A buffered create that rested on a lost removal was refused, and `syncfs` then failed with `EEXIST`. It now reports a loss like any other.

## A search that did not end
Seed 2042 with `--buffer-names` stalled the checker of names. A change that never returned may take effect at any time or never, so each dead end was tried again with every subset
of those. We had pruned only buffered creates. The search now tries only the changes that bear, directly or through others, on the call that must end first. That can only leave
orders out, so a mistake in it would fail a right history and never pass a wrong one. The whole seed now takes a tenth of a second.

It is still exponential among changes that do bear on each other. In seed 2623 a refusing store had left some thirty creates with unknown outcomes, and any of fifteen could have made the one file
that turned up. Our first guess, to try the nearest changes first, was not enough. The search now begins with a change whose result somebody saw. And after 200,000 states it fails its run and names the
calls, rather than stalling a campaign.

## A simulated kernel that kept too much
Four seeds showed a stale `stat`: 47 of `--volumes`, 71 of `--gateways`, 40060051 and 40061799. In each, a `stat` had its answer and then waited until that could be shown. A revocation or the client's own write came meanwhile, and the simulated kernel cached the answer afterwards.
A mount's ledger refuses an answer that a revocation has overtaken, and Linux one that its own write has. The simulated kernel now does the same.

## Seeds from 40,000,000
We ran 73,600 in all modes, on the code as it changed from 799bf1cb to 4c2c4ec2. About 8,600 were on the last. Two failures are those above. Only the second of the others is mended, and none lost data.

| Seed | What the trace shows |
|---|---|
| 40002634 (`--damage`) | The lost head of a removed directory was put back, and its removed child was then reported as damaged |
| 40041232 (`--gateways`) | It ran out of steps. It passes since [heartbeats are simulated for each link](bugs/H118-one-overdraft-a-second.md#a-seed-that-only-looked-the-same) |
| 40044451 (`--slow-store`, on ff4ab8a0) | A sync of all files took 8.8 s, beyond its bound. Not traced, and on later code it takes another course (K61) |
| 40201281 (`--volumes`) | A quota was lifted while its volume's root moved. Another shard heard of that after the call had returned, and refused a write meanwhile. The exporter now tells of the table too. The seed was not replayed |
| 40202847 (`--volumes`) | A writer met a full store, and could not reach its shard for the next 9 s. For at least 0.2 s after that, others' `stat` of its file still got `ENOSPC`, though there was room. A late `Keeping` can do that, so it now echoes its request's nonce. The seed was not replayed |
| 40208278 (`--buffer-names`) | A sync took 1.2 s with no fault. With no cache and pages of 200 bytes, its shard read leaves one after another, and a move made that begin again (K61) |

## Open seeds, traced on their own commits
| Seed | Cause | State |
|---|---|---|
| 40044451 | All servers died under an extended lease, and a full store then refused the claims. The successor had never heard its predecessor, so it dated the last record at its replay, and waited the extension out | Mended. A refused successor looks at the log's end once, which dates it |
| 40002634 | Write-back took in the old head of a dead directory, and dropped the evidence of its death | Mended while that evidence is dirty. A head that its birthplace has forgotten is still believed, since it may be all that a restore has left |
| 50033001 | The audit looked between a leaf's write and its head's | The audit looks again after a second |
| 40208278 | As above | Not mended. It passes on later code, by another course |

## Seeds from 60,000,000
We ran 25,000 in all modes, of the 200,000 that we aimed for: 14,000 on becbc95f with the fix of H222, and 11,000 on d011bd04 with that of H94. Three failed, and none of those is mended.

| Seed | What the trace shows |
|---|---|
| 60013562 (`--snapshots`) | The last write-back of a large directory was still running when the audit's second was over |
| 60013782 (`--snapshots`) | A volume was charged 280 bytes more than its names held, and reported just that much as removed. We take it for a removed file that was not yet freed |
| 60017734 (`--gateways`) | **A size went backward, as in W221.** On a full store, a writer read its own buffered append, and was then cut off. After a read lease another client's `stat` gave the old size |

## Encoded messages, and a slice of the campaign at level 18
Messages used to pass between simulated processes as values, so a field that is never encoded survived a move. Now every message between clients, shards, servers and keepers is encoded and decoded, and so is what a mount hands over. Requests to gateways and to the store still pass as values.
That changed the outcome of no story. The campaign has also gained `--events` and `--no-keepers`.

The machine was too busy for the whole campaign, so these are slices. Each has new seeds, and goes through up to 18 modes in turn.

| The build | Seeds | Failed |
|---|--:|---|
| `78ff799d`, in nine modes | 4,500 | None |
| With encoded messages, a stricter judge of events, and the fix of W1942 | 4,500 | None |
| With that of L2060 | 7,500 | None |
| With that of H2101 | 1,400 | One: [W2061](events.md#a-search-that-a-rename-overtakes-w2061), which `78ff799d` has too |
| With that of W2061 | 2,000, and 900 more of `--events` | None |

The last ran before the fix of L2190. No seed had a late call, but that is 3% of one campaign, so U23 stays listed. The long stories of scale were not run.
