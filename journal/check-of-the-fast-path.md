# A check of the fast path, from outside

## The question
Witnesses and buffered names became the default. Renames and unlinks are queued, followed logs and shown sizes stay buffered, trees come in packs, writes go round a frozen daemon, and there are volumes. Do [the promises](audit-of-the-promises.md) still hold?
The check was made by someone who wrote none of that code, on Linux 7.3, on four cores of a machine whose load was 100 to 500. Those cores often ran two clusters, so a late call says little. We ran no seed twice.

## What we found
No run lost data. **One gave a wrong answer that is still open: [W217](#w217-a-read-goes-back-after-an-outage).** Two other bugs came with [the fix of K11](cached-writes.md), and both are mended. Both needed `ring_pages`.

| Id | What happened | Mended by |
|---|---|---|
| W216 | A user's write through the page cache left the file's setuid bit | 7ed7306f |
| H208 | A fetch waited for a cached write that had ended, and an append waited for that fetch, for 120 s | 69aaaa60 and c83bc6a0 |

Four remainders of older bugs were in no line of the README: a program that is mapped for writing (W213), old descriptors after a lost `rmdir` (W203), K10 through `O_DIRECT`, and a ring's position after an append (W4).
[The review](review-of-the-rules.md#the-second-review-of-the-proofs) says what became of them.

### W217: a read goes back after an outage
In seed 12022, one server was cut off from everything but the store, and then a second was paused. The first took all three shards, two of them from the healthy third server, and served for 17 s without hearing anybody.
As that began, a healthy mount wrote 700 bytes at a file's end, and its own reads showed them. The write waited through the outage. A tenth of a second after the cut had healed, a read on another mount ended before those bytes. The write then returned, and within 0.3 s every mount showed them.

By the logs, the shard passed the writer as a silent one. D1 allows that, but B4 and B14 do not, and only a `stat` or a seek leaves [a mark](shown-sizes.md). We have not reproduced it, and do not know whether older code does the same.
The fix to try is to count no silence while a server is out of touch with most others.

## Recorded histories
*First* is the black box in its first form, which knows nothing of the restated promises. *Ours* is `scripts/check-black-box`. *Fast names* are witnesses and `buffer_names`, which are the default from be3f15c6 on, and so from seed 12015.

| Seed | Commit | Check | Options | Operations | Faults | Result |
|---|---|---|---|---:|---:|---|
| 12001 | 799bf1cb | First | Strict, some loads, some faults | 55,399 | 26 | Kept |
| 12002 | 311b5458 | First | Strict, some loads, some faults | 76,364 | 25 | Kept |
| 12003 | 502f2dfb | First | None | 50,238 | 16 | Kept |
| 12004 | 502f2dfb | First | Fast names | 71,977 | 13 | Kept |
| 12005 | 502f2dfb | First | `ring_pages` | 91,070 | 20 | **A read waited 120 s, and failed** (H208) |
| 12006 | 7ed7306f | First | `ring_pages` | 71,476 | 14 | Kept |
| 12007 | 7ed7306f | First | `ring_pages` | 101,168 | 19 | **Two appends and two reads hung** (H208). The sizes that it condemned, of which we read three, are those after an append that had not returned. Three syncs took up to 4.5 s |
| 12008 | ff4ab8a0 | Ours | `ring_pages` | 126,209 | 14 | Kept, but for W9 |
| 12009 | ff4ab8a0 | First | `ring_pages`, some loads | 54,092 | 15 | Kept |
| 12010 | ff4ab8a0 | First | Fast names, TLS, gateways | 92,993 | 15 | Kept |
| 12011 | ff4ab8a0 | First | None | 78,355 | 17 | Kept |
| 12012 | ca4f64f9 | First | Some loads, strict | 58,047 | 17 | Kept |
| 12013 | ca4f64f9 | Ours | Some loads, `ring_pages` | 105,309 | 21 | Kept |
| 12014 | ca4f64f9 | First | `ring_pages` | 71,545 | 17 | Kept |
| 12015 | af72e40e | First | None | 77,478 | 12 | Kept |
| 12016 | af72e40e | First | None | 85,010 | 21 | **123 calls failed** after all servers were killed. See below |
| 12017 | b3402d14 | First | Fast names, TLS, gateways | 96,748 | 19 | Kept |
| 12018 | a5b77466 | First | Fast names, `ring_pages` | 67,826 | 14 | Kept |
| 12019 | a5b77466 | First | Fast names | 100,642 | 20 | Kept |
| 12020 | a5b77466 | First | `dirsync`, no witnesses | 75,271 | 20 | Kept |
| 12021 | af038f21 | First | Fast names | 109,836 | 18 | Kept |
| 12022 | af038f21 | First | Fast names, `ring_pages` | 63,542 | 18 | **One read went back** (W217) |
| 12023 | 0ee04af9 | Ours | Full logs, some loads, some faults | 56,384 | 19 | Kept |
| 12024 | 0ee04af9 | First | Fast names | 79,455 | 14 | Kept |

**The first form takes its settings from its flags.** With none, it judges the new default as if it had no witnesses, and so condemned the lawful expiry of seed 12016. It finds nothing in the same history once it is told of them.

Its 92 cases of losses and wrong answers all passed at 311b5458, 7ed7306f, af72e40e and af038f21.

### `scripts/check-promises`
It has still not been run in full: 17 of its 37 rounds ran. The first four ran two at a time and beside other checks, which saturated the cores.

| Seed | Commit | Round | Calls | Faults | Result |
|---|---|---|---:|---:|---|
| 120 | 799bf1cb | `directory-alone-0` | 485,007 | 20 | **370 late calls** |
| 120 | 799bf1cb | `directory-alone-1` | 384,184 | 20 | **262 late calls.** One read waited 20 s for a frozen mount, which looks like H25 |
| 120 | 799bf1cb | `directory-alone-2` | 343,093 | 19 | **567 late calls** |
| 120 | 799bf1cb | `rados-combined-0` | 482,882 | 33 | **75 late calls** |
| 121 | ff4ab8a0 | `black-box-edges-options` | 89,669 | 23 | **142 appends by io_uring got `EINTR`, and two `stat`s took 17 s.** See below |
| 121 | ff4ab8a0 | `black-box-rivals` | 77,245 | 11 | Kept, but for W9 |
| 121 | ff4ab8a0 | `black-box-neglect` | 55,669 | 17 | Kept |
| 121 | ca4f64f9 | `directory-takeovers-0` | 164,198 | 4 | Kept, but for W4 |
| 121 | af72e40e | `black-box-options-farm` | 105,947 | 23 | Kept, but for W9 |
| 121 | b3402d14 | `black-box-locks` | 16,406 | 16 | Kept |
| 121 | b3402d14 | `directory-combined-0` | 625,949 | 20 | Kept, but for H25 and W4 |
| 121 | a5b77466 | `black-box-outages` | 19,231 | 17 | Kept |
| 121 | a5b77466 | `black-box-defaults` | 120,944 | 19 | Kept |
| 121 | a5b77466 | `directory-defaults-0` | 371,003 | 18 | Kept, but for H25 and W4 |
| 121 | a5b77466 | `black-box-rivals-options` | 115,250 | 13 | Kept, but for W9 |
| 121 | a5b77466 | `rados-alone-1` | 223,616 | 5 | Kept, but for W4 |
| 121 | af038f21 | `black-box-edges` | 99,970 | 17 | Kept |
| 12201 | a5b77466 | One of our own: frozen daemons of RADOS together with takeovers | 259,407 | 9 | **90 late calls.** Those that the report prints took up to 5.3 s, for a bound of 4 s. We have not traced them |

D19 allows the `EINTR` of `black-box-edges-options`, and the load now repeats such an append. But that refusal is not rare: with `RWF_APPEND` from three mounts, 228 got it and 591 landed.
The two `stat`s ended with a dead mount's write lease. We take them to have waited behind their own mount's `link` and `write` (K62), and have not shown that.

## Attacks
Faults here are moves three times a second, and a server that is killed, stopped or paused every few seconds. All of these held.

| Commit | What |
|---|---|
| 799bf1cb, ca4f64f9, b3402d14, 0ee04af9 | Random calls of over 30 kinds on three mounts, as root and as a user, with each answer compared to a tmpfs's. Then `syncfs`, a crash of everything, a comparison of the trees, and `fsck`. Also under faults |
| 799bf1cb, b3402d14 | `cp`, `rsync`, `tar`, `git`, `gcc`, Python, SQLite, Node.js, `fio` and `tail -f` across two mounts, as a user. The second under faults |
| f5b9a9a0, ff4ab8a0 | Six writers on three mounts at a quota, under faults. Only `open` and `write` got `EDQUOT`, all that had returned was there, and the quota of 60 MiB was passed by 118 KiB at the end. After random calls, a crash and `rm`, usage was zero |
| ff4ab8a0, b3402d14 | A credential for one volume, also beside a crowd's directories |
| ff4ab8a0, af038f21 | Stores of e4e4725c and 799bf1cb after a crash: opened, written, given back to the old release, upgraded, written, and crashed again |
| ca4f64f9 | Some 450 logs with followers of five kinds, through truncates, links, renames and removals. And followers that race with a writer, and must see each line that has returned. Also under faults |
| ca4f64f9 | Sizes that a writer had shown in eight ways and another mount asked for while it was frozen, also through a move and a takeover |
| b3402d14 | Ten cold mounts walk trees that change between their visits, with a gateway killed. Also under faults. We did not confirm that they were served packs |
| af038f21 | Bursts like those of `rsync` and `rm`, followed at once by other calls here or elsewhere. Also under faults |
| af038f21 | Such bursts, then one of 16 ways to sync or not, and the death of the mount, mostly with all servers. And a store that fills during the burst. No final name lacked its bytes |

**Not attacked:** `-o core_queues`, which this machine's kernel had switched off; more than a dozen clients; S3; and any of the fast path on an older kernel.
The spare places of a log we only read, and ran under seed 12201. We found no way for a record and a fence both to count.

## The changed tests
We read every change from 799bf1cb to cf406c5c that removes or alters a line of a test, and every change of a judge. We read few of the new tests.

### Weaker
| Commit | What has been lost |
|---|---|
| 0ee04af9, af038f21, 4c2c4ec2, 2de97fab | Most tests of expiry and of a full store, that of every server's death, and the cases of K46, L69, W15 and W209 now ask for durable names or no witnesses. Each is as strict as it was, for the setting that it had. But **they no longer test the default,** and have no twins that do |
| 8dd85c4e | The simulator's judge no longer takes another client's lookup as proof that a queued unlink has landed, so it could miss a name that comes back after its client's death |
| ca4f64f9 | `a_size_that_the_low_level_stat_has_shown_does_not_go_back` pauses its writer, and used to kill it. A size that only an expired writer has seen may now go, so the old test cannot come back |
| 8c38e14d | `a_stat_shows_only_writes_that_no_other_client_can_miss` now asks the client itself whether it may show them. The story above checks that from outside |

K60's story first got a limit of 7.2 s, which allowed for our own repeated uploads. ff4ab8a0 added the store's own 6.1 s as an expected failure.

### They follow a restated promise, or a wait that was decided on
| Commit | Change |
|---|---|
| cf0ebbbf | Both judges let a `stat` wait for a silent writer, but only of a file that it had just written and then looked at. A planted history without the look is still condemned |
| be3f15c6 | The checks take fast names for the default. The black box's `options` rounds now cover the old default |
| 1cd00e6c, ceaf362a | The simulator judges an unlink or rename that waited for nobody as it does a buffered create |
| a2cd6ae5 | The black box repeats a ring's append after `EINTR`, and would still see it land twice |
| ca4f64f9 | Two stories write a new page, since only that goes through now |
| 502f2dfb | K11's cases let a load wait, and keep stores first so that their write fails |

### As strict, or stricter
- The cases of W4, K11, H9 and S35 and the story of H49 must now pass. H116's unit test gave way to a case.
- The judges' changes for quotas excuse no loss, and `attributes.rs` demands more.
- The simulated kernel drops attributes that were overtaken while it waited, as Linux does.
- Two stories hold back the end's note as well as the append, since it now carries the record. Two others wait for the log where a sync would end their delegation. Three tests sync a name on which their set-up relies.
- The test of surveys refreshes twice within the same 30 s.
- The unit tests of event numbers and of `give_up` and the socket threads went with their code.

## Our own mistakes
- We called H208 mended after one seed had passed. The next one hung in the same way, on the same commit.
- Our model of a volume's usage counted holes, and so disagreed once. Three other runs broke in our own scripts: one mounted a volume before that was built, one killed a dead gateway, and one did not find its binary.

## The last changes of tests
A second reader went through these.

| Commit | Verdict |
|---|---|
| 44132359, 23b02062, 95f00a29, 8f18c92b | As strict |
| 8a75c00d | Weaker. L204's case died of H25's `SIGBUS` in about half of its runs under load, and now passes over a page that cannot be had. It still fails on 799bf1cb, and its last comparison is exact. It should demand one whole round for each file, and the case of H25 lacks a twin for loose mappings. Why the pages go is not traced |
| 4c2c4ec2 | Weaker: it no longer runs with the defaults |
| a2cd6ae5 | As strict on bytes. It should concede an `EINTR` only if another mount's write raced |
