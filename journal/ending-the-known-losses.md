# Ending the known losses by rules, on the way to 0.3.0

## The problem
Release 0.2.1 listed dozens of losses and wrong answers, and its fixes stopped render nodes until an operator came. Independent reports had reduced most of them to a few rules.
Each rule has its own entry: [marks](marks.md), [lost locks](lost-locks.md), [direct writes](direct-writes.md), [timeouts of attributes](attribute-timeouts.md), [retried pages](page-retries.md), [the tools](rules-for-the-tools.md) and [restarts](bugs/L1006-restart-uncovers-the-disk.md).
[Keepers](keepers.md) were built beside them. This entry has the decisions that span those, the checks, and what is left.

## Two levels, not one
| Option | Verdict |
|---|---|
| One level, with keepers optional in it | Lost. The servers' notes would have to stay in force at the new level, and L5 with them |
| One level, with keepers required | Lost. With keepers forced on, 34 of 285 stories of the simulator and 23 of 131 cases failed, mostly because they assume a log of objects |
| **Level 16 for the fixes, and 17 for keepers, reached only on request** | Chosen. Both are pinned. The price is that L5, L19, L675, L676, L711 and S10 stay open by default |

## U16 against five older tests
A change whose fate is unknown waits, where it used to fail and be made later. That hung five older cases: those of H113, K46, W14, W15 and H25.
The first two were faults of the fix, and [are mended](bugs/U16-failed-call-made-later.md). In the others a change is the first to meet the refusal, and the case only needs it to return. They now give it a few seconds. **Unadapted, W15's case hangs.**

| Option | Verdict |
|---|---|
| Fail after some write leases | Lost. A full store lasts longer, so the wrong answer would stay |
| Undo a record that the store has definitely refused | Not built. A refused append can have been stored, and the shard would need to take edits back |
| Restart the shard without the record | Lost. Its reads would fail too (H67) |
| **Wait for the store, as in an outage** | Chosen. Only a damaged log, which may never be repaired, still gives `EIO` |

## What independent tests found
Three tests by models that wrote none of the code ran for 20 to 35 minutes each, on a machine with a load of 100 to 300.

| Part | Fixed | Open | What held |
|---|---|---|---|
| Marks, locks and restarts | P1306, H1307, H1308, L1309, P1310, most of W1301 and H1305 | L1304, L1311, W1302, H1303 | 4,845 frames, 1,806 locked increments and 1,340 SQLite commits through 195 faults and moves; 167 rounds of competing restarts |
| Keepers | H1401 to H1403, H1405, L1406, L1407, H1408, most of L1404 | L1404 on a machine that never ran with keepers | 667,000 operations through 204 faults; 101 more faults on a directory, RADOS and S3 |
| Pages, attributes, names and tools | H1504, by reading. Its case passes unfixed too | W1501 and W1502, which 0.2.1 has too; W1503 | About 4,800 operations on names, two thirds of them beside 0.2.1 |

The last also tried to refute the verdicts "not a bug". It upheld W301, W445, L470, W106 and U9, which have moved to the manual. It refuted U7 and U15, and found U8 unproven, so those stay listed.
The fixes of their finds were rechecked by their cases, and not attacked anew. The eviction of a dead predecessor came after most of that testing, and the simulator's random runs do not drive it.

W403 and W90 are only narrowed. Nobody has tried to refute the arguments for their rests.

## The checks
**A night with no operator.** `scripts/check-healing` renders a shot under `baton run` while mounts are killed, frozen, cut off and evicted. Its first run lost nothing, but a new task waited 18 s to append to a shared log, behind the dead mount's hold.
The next mount now evicts its dead predecessor. The script first recognised its servers by a path that they lack on RADOS, so one run there did not kill them before its audit. The run below did.

**The black box** judges inherited losses (`testing/black_box/inheritance.py`). It met W1302 at once, as 123 errors in one run of 13 killed mounts, and counts that symptom under its name. Its final audit runs as after a reboot.

**The cases that came with the reports** ran once, without those for emulated kernels: 222 of 229 passed.
W15's hangs, as above. Those of L16, L19 and W1211 delete an `anchor/ID` that level 16 does not have, and our own copies use `baton accept-older`. H1003's passes with `baton run`, and not with the old script. P1106 and H1102 are not fixed.

**The first full suite** ran beside eight builds, at a load of up to 270, and failed 18 of 2,673 tests. Four were emulated kernels that starved. Five came from U16's wait, three from a `conf` file that refused a repeated name, and the rest from tests that the new rules had outdated.

**The second** ran on a quiet machine in 15 minutes, and failed 4 of 2,754. All four were tests: a planted history of ours, and three that are described below.
Tracing one of those found a fault in the product. A checkpoint could reach the store ahead of the keepers' drain, and after a crash at that moment `adopt` refused the store. It now waits for the drain. That has no test of its own; the case `three_lost_disks` met it once.

| After the last change of the product, on new seeds | Result |
|---|---|
| The reports' black box, unchanged, seed 23011 | Kept: 123,806 operations, 11 faults |
| The same with our judge of inherited losses, seeds 23012 and 23013 (TLS, gateways) | Kept: 274,591 operations, 31 faults |
| `check-black-box --keepers 3`, seed 23015 | Kept: 164,873 operations, 10 faults. W9 was counted twice |
| `check-black-box`, seed 23014 | **Failed,** by 93 errors that D25 demands: links, reads and `syncfs` after a loss, in two loads that the new judge did not know. It knows them now, with planted histories |
| `check-healing --rados`, seed 3 | 842 frames through 22 faults. All 63 failed attempts exited with 75, and a new task was done at most 2.6 s after a node's return |

The simulator passed 880 new seeds just before that change: 300 plain, 300 with keepers and 280 with snapshots. Twenty more with snapshots ran out of time and have no verdict. `scripts/check-promises` and the full campaign were not run.

## What the fixes cost
`RUNS=1 SYSTEMS="rados moosefs juicefs" scripts/compare`, three times for each build in turn, on an otherwise idle machine with 32 cores. Every run had seed 1. batonfs gave no wrong answer, and the peers 34 to 42 each.

| | p99, ms | p50, ms | FUSE requests a task |
|---|---|---|---|
| 0.2.1 (`856aff51`) | 274, 248, 291 | 150, 157, 168 | 478 |
| MooseFS beside it | 404, 222, 211 | 174, 157, 159 | |
| JuiceFS beside it | 261, 231, 272 | 179, 174, 201 | |
| **0.3.0 (`715698b9`)** | 322, 342, 322 | 209, 222, 214 | 669 |
| The same with three keepers on that machine | 320, 334, 317 | 121, 120, 109 | 689 |
| MooseFS beside it | 209, 215, 320 | 163, 160, 166 | |
| JuiceFS beside it | 692, 214, 261 | 199, 172, 203 | |

So the fixes made the median task 37% slower, and the p99 17%. We have not split that between the marks' commits and the requests for attributes. Keepers nearly halve the median, and leave the p99 as it is.

## Tests and judges that changed
[A review](review-of-tests-for-0.3.0.md) has each, with a verdict. The promises D20, D24, D25, D27, D63 and N93 are restated for the new rules on locks, appenders and old kernels.

Three more changed after that review. Another model read them, and each then passed 20 times running.

| Test | Change | Verdict |
|---|---|---|
| `outage_costs_each_waiting_read_many_requests` | It allows 8.5 requests, not 6 | Looser by decision: the gate's second leaf and a file's attributes |
| The test of the root's ACL | It waits for the root to get a timeout | Looser by decision. It does not bound that wait by a few leases |
| `three_lost_disks` | Only shards with an open segment must wait | Too loose at first, since none might be open. It now makes sure of one |

Nobody has reviewed the black box's last change, for links and `syncfs` in its other loads.

## Not done
- Most new cases ran five times or so, and not twenty. Those of locks and of a store that goes back ran twenty times. H1213 has no case, and W483's cases do not reliably fail on 0.2.1.
- Only the timeouts of attributes have their cost measured by themselves.
- Keepers have met no real power cut, and have not been timed on an idle machine. `fsck` and `adopt` read the log's objects directly, and not through its interface. Their cores were written before their model.
- Nothing ran under a real systemd.
- Witnesses' leftovers, `Settle` and the honouring of delegations are not deleted.
- Several authors changed the protocol's types, the crates' roots and the mount's dispatch, in small hunks that were merged one at a time. One such merge broke the build for two minutes.
