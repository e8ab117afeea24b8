# A review of the tests that were loosened up to becbc95f

A model that wrote none of these changes read each, and what had become of it at 5cc7a219. A verdict rests on reading unless it names a run.

| Commit | Change | Verdict |
|---|---|---|
| 43d2ece5 | A calm snapshot need not report `unflushed == 0` | **Looser without proof, and not restored.** See below |
| 7b7b3b1b | The snapshots' audit tries 40 times in 1,200 s, not 6 in 600 | **Looser in time only, and not restored.** Its assertion is the same, and N12 names no time |
| 3140fb37, cf7dce0d, 8dd85c4e | Excuses for buffered names | Gone with those names |
| 8a75c00d | L204's case passes over missing pages | As strict about the bytes that it can reach. The `SIGBUS` is the open H25, and has its own case |
| ca4f64f9 | The writer of a shown size is paused, not killed | Was looser, and has been restored |
| 8c38e14d | A test of `stat` asks the client what it may show | Was looser, and has been restored: nothing may be uncommitted |
| cf0ebbbf | `stat` may wait a write lease for a silent writer | A right answer needs that wait. [It has been narrowed](review-of-replaced-tests.md) |
| a2cd6ae5 | The black box repeats a ring's append after `EINTR` | **Looser without proof, and not restored.** It asks for no race, and counts nothing. The bug is U33. Bytes are judged as before |
| c4b8d920 | The check reads again after `EOPNOTSUPP` | Was looser. Since f9870746 it does so only where D19 allows the error |
| 2ac21f7c, ff4ab8a0 | K60's limit went from 4 s to 7.2 s | 60 blocks at ten a second take 6 s, so 4 s cannot be kept. 6.1 s can, and is an expected failure (U17) |
| 52fa414f, 95f00a29 | The simulated kernel drops overtaken attributes | As strict: [Linux does that too](../docs/linux.md#attributes-and-sizes), and no judge changed |
| 0ee04af9, af038f21, 4c2c4ec2, 2de97fab | Tests of faults left the default options | Looser then. The options now change nothing, and the last four cases have lost them. Two keep an `fsync` of an empty file in their set-up |
| fac1909a | Guests run two clusters, not four | **A weaker load,** which avoids the open K61. That has its own tests. Restore it with the fix |
| c38a0ca6 | H3's case has cores of its own | As strict: its load and limits are the same, and other tests were never part of them |
| 9d9b9a3e | L48's case accepts `EIO` for a process without a lock | Stricter about data, since the case had been expected to fail. But it *demands* the needless error, which is the open W43 |
| 70d9317a | The test of `rm` lost `-i` | Necessary: `rm -i` needs a `stat`, whose size would be false (D29) |
| 8f18c92b | A second survey | As strict about being held up, in the same 30 s. It no longer demands that one refresh brings news |
| 7629a342 | Syncs are not counted among requests | As strict about caching: no sync fetches a name or attributes |
| 3d15e4ca | radosgw is started twice | As strict: that is set-up, and none of our code |

With the assertion of 43d2ece5 and the limits before 7b7b3b1b put back, seeds 0 to 999 of `--snapshots` ran once, and neither failed. There was no time to repeat that on the final code, so both are still to be restored.
Seed 452 fails at 5cc7a219 with or without them: the audit finds one job waiting at a shard that has no client. That is not traced.

## Standing excuses

| Excuse | Verdict |
|---|---|
| H25, H67, L69, W9, and the black box's W4 | Each is an open bug, and is counted by name. None is a pass of its promise |
| The judge's L12 | Misnamed: it counts the `EINTR` of U33, and asks for no race either |
| The judge's W4 | Misnamed and **too wide.** It lets `sendfile` miss a returned, unsynced write for 2.5 s. N90 allows no lag, and U7 only one until the write returns |
| W22 | The judge excuses only mappings beside a fetch or a dirty page. That is **wider than the bug,** which takes about 500 such pages |
| W22's case passes because of a timer | That case is of a stopped deputy. `mapping_on_a_mount_whose_deputy_cannot_run` shows the bug |
| A mapping may lag 0.6 s | The promised 0.1 s, and 0.5 s for a stall that the record cannot see. So D40's figure is unchecked |
| A second of lost answers | Gone with the witnesses |
| An evicted mount accepts writes for 4 s | A buffered write asks nobody. None may appear or be synced, which is what B8 demands |
| `fails="sometimes"` | **No test of its promise.** It only shows an open bug now and then, and would not notice a fix |
| No bound on time with `--gateways` | Holds for the half of the seeds with tight allowances, and can hide H118 |
| The campaign never ran `--snapshots` | It does now |
