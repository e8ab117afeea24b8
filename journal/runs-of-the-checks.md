# Runs of the checks, the simulator and the suites

Each is named by its commit, and says what was true then. [testing.md](../docs/testing.md) says how to run them today.

## The promises, checked from outside

### The last full run

`scripts/check-promises` has not yet passed. No run below was condemned for lost data or a stale read of a file.

**On 342ea1ca, after the last fix,** 26 of its 37 rounds ran with seed 163, and **three failed**. They made 8.3 million calls, and each ran once.
They ran two at a time on eleven cores, at a lowered priority beside `make test`, with the directory store in memory. The load on the machine's 32 cores was 50 to 390.

| Rounds | Condemned |
|---|---|
| `black-box-rivals`, `-rivals-options` | **In each, one `getcwd` gave the old path after the process's own `rename`** ([W112](bugs/W112-getcwd-after-two-own-moves.md)) |
| `black-box-defaults-farm` | 60 failures of `syncfs` on one mount, which are lawful (D25). The check acknowledged losses while the store was full, before the expired mount had learned of them. That mistake of the check's is not mended |
| The other eight of the black box | Nothing |
| The three each of `directory-defaults`, `-combined`, `-takeovers` and `-last`; `directory-extremes-0`, `directory-unmounts`, `rados-alone-0` | Nothing |
| The three of `directory-alone`, `directory-extremes-1` and `-2`, and the other six on RADOS | They were not run |

The black box's first form also passed four times, with seeds 16001 to 16004: twice with defaults and twice with all options. H25, K43, L12, W4, W7 and W9 showed, and failed no round.

**On a0246821,** 23 of the 37 ran with seed 151, and **seven failed**. They made 8.8 million calls, two rounds at a time or three of the black box, on the same cores and at a load of 50 to 480. The run was then stopped.
H92 and W111 have not been fixed since. A report prints only some of its late calls, and we looked at those.

| Rounds | Condemned |
|---|---|
| `directory-combined-1`, `-2` | **In each, an unseen caller's `unlink` gave `ESTALE`** ([W111](bugs/W111-estale-for-a-last-name.md)). In the first, a synced append also took 4.02 s after a restart of a server |
| `directory-alone-1`, `directory-combined-0`, `directory-defaults-0` | **Calls of up to 7.2, 4.05 and 5.4 s,** each time on one file that all clients truncate. That looks like [H92](bugs/H92-truncates-beside-sendfile.md) |
| `rados-combined-0` | **Calls of up to 10.3 s** on such a file during a takeover, and two publications by `rename` of up to 4.43 s |
| `rados-combined-1` | **A read of such a file gave `EIO`,** because a truncate was waiting for its page (H92). **Calls on other files were up to 2.1 s late,** most of them around an expiry and a pause of one mount. Their cause is not known |
| `directory-alone-0` and `-2`, `directory-defaults-1` and `-2`, `rados-alone-0`, all eleven of the black box | Nothing |

H25, H67, K43, L12, W4, W7, W9 and W71 also showed, and failed no round.

The last run of all rounds, on ec6e746d with seed 47, **failed in 10 of the 36** that the script then had. No round was condemned for lost data or a stale read, in 16 million calls.
It had eleven cores of a busy machine. Three rounds of `baton-check` at once saturated those, so after the first six it went on with two, or three of the black box.
The others were once started all together by mistake, which used up the machine's process ids. That start is void, and no round was repeated otherwise.

| Round | Condemned |
|---|---|
| `black-box-defaults`, `black-box-options` | **In each, a file's new owner got `EPERM` in a sticky directory.** That was [W110](bugs/W110-new-owner-in-a-sticky-directory.md) |
| `directory-defaults-0` | **A sync took 4.09 s** after a takeover. Only one file was late, which several clients were writing, truncating and punching. That looks like [H92](bugs/H92-truncates-beside-sendfile.md), but it is not proven |
| `directory-last-1` | **Calls on such a file stood still for 5.6 s,** after a stall of the store had ended |
| `rados-extremes-1` | **Calls on such a file took up to 8.1 s,** and a rename 4.18 s. A third cluster shared the cores |
| `directory-alone-0` to `-2`, `rados-combined-0` and `-1` | Late calls, three rounds at a time. Calls took 4 to 8 s even with no fault, so they were not traced one by one. The last round also met the lack of process ids |
| `directory-alone-2` | Also **an unseen caller's read that gave `EINTR`** with no signal ([K38](bugs/K38-read-gets-eintr-with-no-signal.md)) |

H25, K43, L12, W4, W7, W9 and W76 also showed, and failed no round. These runs were made beside it:

| Commit | Seed | Run | Condemned |
|---|---|---|---|
| ec6e746d | 15001 to 15004 | The black box's first form, twice with defaults and twice with all options | Nothing |
| ec6e746d, 8655db02 | 15010, 15011 | The faults of `black-box-neglect`, and that round itself | Nothing |
| 8655db02 | 1, twice | The round of `make test`, beside two other clusters | In one, a `syncfs` of 4.12 s |
| 0ff99d37 | 1, three times | The same, alone. It made four times as many calls | Nothing |

The run before, on 61f4243 with seed 47 and 32 cores, **failed in 2 of the 23 rounds** that it then had.
One was [a late call, and one a mistake of the judge's](bugs/E1-two-failed-rounds.md). [The journal](independent-check.md#four-runs-on-22-cores) has the runs before it.

Nine of its rounds ran on 2da1cc48, after the last fix, with seed 83, and **six failed**. So did one of two runs of the black box in its first form. No synced data was lost, and **one read was wrong**.
Up to seven clusters and a compiler shared 32 cores, at a load of up to 540. The three rounds of the black box began late, since they could not then start from a folder in `/dev/shm`. No result is from a second try.

| Round | Seed | Calls | Faults | Condemned |
|---|---|---:|---:|---|
| `directory-combined-0` | 8310 | 356,976 | 20 | Nothing |
| `directory-combined-1` and `-2`, `directory-defaults-0` to `-2` | 8311, 8312, 8390 to 8392 | 2,053,034 | 92 | 18 late calls, some in each round. The worst that it printed took 6.08 s of its 4. They were not traced |
| `black-box-defaults` | 8393 | 100,066 | 15 | One `sendfile` gave 1,224 zeros, from the old end of a growing file to the end of that page |
| `black-box-options`, `black-box-locks` | 8395, 8397 | 194,612 | 37 | Nothing |
| First form, defaults | 8391 | 128,258 | 22 | Seven failures of `syncfs`: the first after an eviction (D25), and six through descriptors that were open then |
| First form, options | 8392 | 124,950 | 18 | Nothing |

The zeros are the symptom of W2. But that call waited 8.9 s while all servers were killed and started again, so its cause may be another, and it was not traced.
H25 (15 calls), K43 (21), L12 (4), W4 (156) and W22 (147) also showed, and failed no round.

### Single rounds since then

These ran on four cores of a busy machine, mostly two at a time, which is too little for any verdict on time. The bugs are those of [journal/bugs](bugs) and the README's known issues.
"Options" is TLS, two gateways, witnesses, `buffer_names` and `long_names`, and "farm" is `--squashed --wrong-clocks`. A round of the black box with all loads makes 100,000 to 150,000 operations under 11 to 23 faults.

| Commit | Seed | Black box | Condemned |
|---|---|---|---|
| 61f4243 | 7100, 7102 | Defaults, with the first ten loads | L1, W11, W1 (7102), and a lawful failure of `syncfs` (7100) |
| 61f4243 | 7101 | Options, with the first ten loads | L1, W1, W11 |
| 61f4243 | 7110 | Defaults | L1, W11, an old size during a truncate |
| 61f4243, reading libc's clock | 7111, 7112 | Farm, with defaults and with options | L1, W6, W11. In 7111 also W4 and the old size, and in 7112 W2 |
| 61f4243 | 7113 to 7118 | One to four loads each | W1, W2, L9, H4. Two rounds missed H4, and `tangle` was then aimed at it |
| 7aafec8 | 7118 | `tangle`, squashed | Nothing |
| 7aafec8, 598ff65 | 7300 to 7302 | Defaults, and farm with both | L1, W1, W6, W11, stale `sendfile` and its like, the old size |
| 70f2adb | 7310 | Locks and mappings | L1, L9, W2 |
| e4b518f, a7e165f | 7400 to 7405 | Defaults and options, also as a farm | L9, W1, W2, W6, W11, the old size |
| c637025 | 7500 to 7504 | The same | L9, W11, the old size, and lawful failures of `syncfs` (7503) |
| c637025 | 7510, 7511 | `cut`, with and without evictions | The old size, only with evictions |
| 158a1eb | 7520 | Locks and mappings | Nothing |
| 158a1eb | 7505, 7506 | Farm, with options and with defaults | W11, and the old size (7506) |
| c5d2283 | 7600, 7601 | Defaults, and farm with options | W11, the old size (7600), W4 (7601) |
| 43f6c54, before its last rebase | 7700 | Defaults | **A hang**, see below |
| The same | 7701, 7793 | Farm with options, and defaults | The old size |
| The same | 7710 to 7712 | `grow`, aimed at that hang | Nothing |

In 7700, after a pause of all servers, a read past the end of a quiet file through a mapping took 82 s, and every `syncfs` of its mount waited with it. On another mount, `sendfile` at that file's end took 6.4, 12.8 and 25.6 s.
Those are the doubling waits of `believed_size` in `nodes/mount/src/kernel/size.rs`, which came with the fix of W2.

The old size was a new bug, now [W23](bugs/W23-old-size-during-a-truncate.md): while its own truncate was under way, a mount's `stat` showed the size that others had already passed. Its first fix left it for a file that was not open for reading, as after an expiry. The failures of `syncfs` were the check's own mistakes.
Its operator acknowledged losses before the mount knew of them, and left the first `syncfs` after them, which must fail, to a client.

| Commit | Seed | baton-check | Calls | Condemned |
|---|---|---|---:|---|
| 61f4243, reading libc's clock | 7201 | Defaults, a third of the faults, beside a compiler and another cluster | 340,689 | 89 late calls. Those that it printed lay in the same 13 s |
| The same | 7202 | Defaults, with the two faults of those 13 s, and jumping clocks | 117,797 | Nothing |
| 598ff65 | 7203 | Twelve deaf servers, beside another cluster | 351,934 | 416 late calls |
| 70f2adb | 7204 | The same, alone | 678,429 | Nothing |
| a7e165f | 7210 | A third of the faults, beside another cluster | 423,843 | H25, which was new, and seven more late calls |
| c637025 | 7220 | Ten faults of clients and the store, beside another cluster | 408,993 | 116 late calls. Those that it printed lay in the same 11 s, and were not traced |
| 158a1eb | 7230 | Defaults and nine faults, beside two other clusters. It ended early, because we replaced its program | 206,279 | Twelve late calls, see below |
| c5d2283 | 7231 | Defaults and five faults of clients, alone | 369,485 | Nothing |
| 43f6c54, before its last rebase | 7720 | Three takeovers, beside another cluster | | Late calls, of up to 7.74 s. One `EINTR`, before the load learned in 1295679 to repeat such a write |

In 7230, writes and syncs waited up to 26.6 s of their 24 for a client that had been cut off while it queued behind a dead writer. That was [H26](bugs/H26-silent-waiter.md).
The round of `make test` passed seven times of seven with wrong clocks that reach the program, last on that commit.

These came after the fixes, also on four cores of a busy machine. "First form" is the black box with its first ten loads, and without its operator's `syncfs`.

| Commit | Seed | Black box | Condemned |
|---|---|---|---|
| 055997f, d0ea346 | 7700 | Defaults | Nothing. The hang has not shown since b98ef15, which was aimed at it |
| 055997f, 15d68ce | 8003, 8008 | Defaults | Nothing |
| d0ea346 | 8296, 8297 | Farm with options, and locks and mappings | Nothing |
| 055997f to 15d68ce | 8001, 8004, 8006, 8007, 8009 | First form, with options in 8004 | Nothing |
| 055997f | 8002 | First form | Five lawful failures of `syncfs`, which came from the first one after a loss (D25) |

| Commit | Seed | baton-check | Calls | Condemned |
|---|---|---|---:|---|
| 055997f | 8130, 8141, 8172, 8180, 8181 | Five rounds of `check-promises`, three of them on RADOS, beside each other and the black box | 572,874 | Late calls in each, and W4 where the judge was allowed no lag |
| d0ea346 | 8252, 8261, 8271, 8290 | Four more, one of them on RADOS, in the same way | 594,770 | Late calls in each |
| 88ffc85 | 8005 | Five faults, with no library clients. W4 did not show | 53,382 | Nothing |
| 15d68ce | 8180 | Unmounts again, as the only round on its cores | 248,192 | Nothing |

All eleven rounds of the script started and ended as they should. The late calls were not traced, so those rounds say nothing about time. In 8181 a publication took 16 s with no fault.

### Rounds since 4a702828

These ran one at a time on five cores of their own, on a machine that was otherwise overloaded. Seeds that begin with 47 are rounds of `scripts/check-promises DIR 47`.
The judges were made stricter meanwhile. Open bugs that fail no run are left out.

| Commit | Seed | Black box | Operations | Condemned |
|---|---|---|---:|---|
| 4a702828 | 9001, 9002 | First form, with defaults and with options | 201,860 | Nothing |
| 4a702828 | 9003, 9005, 9006 | The new loads with no fault, while we wrote them | 48,751 | W9, and W4's offsets. They missed W13 and S5 |
| 4a702828 | 9004 | `grow` and `tail` through outages | 55,451 | Nothing. The zeros of W30 did not show |
| 4a702828 | 4793 | Defaults, with signals | 163,026 | A wrong offset after an append that followed a raced one (W4). Two short copies, which are lawful after a signal |
| 4a702828 | 4796 | Farm, with options | 160,674 | W23. Four more were a mistake in a new load. W13 showed twice |
| 4a702828 | 4797 | Locks and mappings, from a folder in `/dev/shm` | 16,323 | Nothing |
| 000a6dbe | 9007 | `grow`, `tail`, `ambush`, `glimpse` and `slay` through outages | 74,344 | Nothing |
| 837c169e | 9011 | First form, mostly with faults of mounts | 90,882 | Nothing |
| 837c169e | 4794 | Farm, with signals | 142,961 | W23, and a `getcwd` that failed (W9) |
| 29516fb1 | 4795 | Options, with signals | 150,037 | W23. Twice a file's new owner got `EPERM`, by path and through an open descriptor (S3) |
| 29516fb1 | 9012 | Mostly frozen mounts, conceding nothing | 58,700 | Two `syncfs` calls of 4.4 s, beside a store that waited for a frozen writer. That now counts as H25 |
| 13141e8f | 9013 | The loads of names and locks | 35,718 | Nothing |
| 3d8abaef | 4793 | Defaults | 124,785 | Nothing |
| 3d8abaef, 68a1b5d2 | 9014, 9016 | First form, with defaults and with options | 174,318 | Nothing |
| 0e6af7e8 | 9017 | Farm, with signals | 76,528 | Nothing |
| da4c8f4e | 9101 | `grow`, `glimpse`, `append` and `dwell` with no fault, conceding no wrong offset to an append that raced with none | 11,257 | Nothing |

| Commit | Seed | baton-check | Calls | Condemned |
|---|---|---|---:|---|
| 4a702828 | 4790 | `directory-defaults-0` | 920,722 | **An `umount` and its mount hung for good** after their programs had been killed, with no fault (H30). The round ended there |
| 4a702828 | 4791 | `directory-defaults-1` | | It is void, because we replaced its program while it ran |
| 837c169e | 4791 | The same | 659,371 | Eight late calls. Those that it printed took 4.2 s, after a pause of the server to which their directory had just moved. That is probably H56 |
| 000a6dbe | 4710 | `directory-combined-0` | 622,574 | Nothing |
| 837c169e | 4711 | `directory-combined-1` | 610,807 | Nothing |
| 4a702828 | 1 to 3 | The round of `make test` | 753,281 | In two, a new rule condemned a refused truncate that was made later, as D31 allows. It was mended |
| 000a6dbe | 4 to 6 | The same, three at a time | 306,820 | In one, three calls of up to 4.7 s in a takeover |
| 837c169e | 7 to 9 | The same | 294,923 | Nothing |
| 29516fb1 | 10 to 12 | The same | 284,740 | In one, a process stood still for 10 s in a page fault while the store was full. That came with the fix of H25, and 05684186 mended it |
| 29516fb1 | 4700 | `directory-alone-0`, which failed on 61f4243 | 878,567 | Nothing |
| 3d8abaef | 13, 14, and 1 twice | The round of `make test`, two at a time | 526,698 | Nothing |
| 68a1b5d2 | 9015 | Six unmounts, after the fix of H30 | 211,269 | Nothing |
| 0e6af7e8 | 1, 4, 12 | The round of `make test`, three at a time | 326,508 | In 4, nine calls of up to 5.3 s in the same takeover as before. In 12, **a rename of a directory gave `ESTALE`** after 8 s on the mount that cannot see its callers, and another change there took 4.3 s |
| da4c8f4e | 1, 13 times | The round of `make test`, one at a time, at times beside a few cases | 2,417,791 | **Five failed.** Four times that rename gave `ESTALE`, and once a change waited 4.4 s behind it. It was [waiting for its own lock](bugs/W9-moved-working-directory.md#attack), which 10daa39f mended |
| 10daa39f, 6c3b9fb1, 1a4a144f | 1, 14 times | The same. Three had a debug build of that fix, from before it was committed | 2,961,903 | Nothing |

The new owner's `EPERM` in 4795 needed `-o buffer_names`, and 10daa39f mended it. No case has made a `syncfs` as late as in 9012.
Seed 4's late calls have not been traced, and it has not run again. They look like H56.

The first form's failures of `syncfs` in 8391 were no mistake of its judge, but [W25](bugs/W25-syncfs-after-an-acknowledgement.md). The black box's operator no longer makes the `syncfs` that hid it.

### Rounds on 1e5d5c6c

These are the black box's first form and twelve of the 31 rounds of `scripts/check-promises DIR 91`. Each ran once, up to six at a time, on five or six cores of its own and with its folder in memory. None used RADOS.
**Ten of the twelve passed, as did both runs of the first form.** No run was condemned for lost data or a stale read, beyond the open bugs that fail no run.

| Seed | Round | Calls | Faults | Condemned | Open bugs that showed |
|---|---|---:|---:|---|---|
| 9198 | First form, with defaults | 112,955 | 23 | Nothing | |
| 9199 | First form, with options | 140,396 | 20 | Nothing | |
| 9193 | `black-box-defaults` | 153,103 | 15 | Nothing | W4, W7, W9 |
| 9194 | `black-box-defaults-farm` | 146,360 | 18 | Nothing | W4, W7, W9 |
| 9195 | `black-box-options` | 163,822 | 22 | Nothing | W4, W9 |
| 9196 | `black-box-options-farm` | 185,801 | 17 | Nothing | W4, W7, W9 |
| 9197 | `black-box-locks` | 14,470 | 13 | Nothing | |
| 9190 | `directory-defaults-0` | 451,520 | 18 | Nothing | H25, W4 |
| 9191 | `directory-defaults-1` | 564,395 | 18 | Nothing | H25, W4 |
| 9192 | `directory-defaults-2` | 383,665 | 17 | Nothing | H25, W4 |
| 9110 | `directory-combined-0` | 492,721 | 20 | Nothing | H25, K43, L12, W4 |
| 9111 | `directory-combined-1` | 382,776 | 14 | **A load could not start, which ended the round early** | H25, K43, W4 |
| 9112 | `directory-combined-2` | 391,041 | 19 | **Seven calls gave `EIO`, and three were late** | H25, K43, L12, W4 |
| 9180 | `directory-unmounts` | 310,340 | 5 | Nothing | H25, K43 |

- In 9111 a mount and the server of shard 0 were restarted while the store was full. The new load got `ENOSPC` when it opened the mount's root, and exited. No server could take that shard until there was room,
  and [its calls fail meanwhile](../docs/limits.md#a-store-that-is-full-or-refuses). So the check was at fault, and its load now tries again. The round never reached its last read-back.
- In 9112 every server was killed while the store refused. Afterwards the mount without a loop device logged that three shards had lost answers together with their witnesses, and some of its syncs and a `close` gave `EIO`, the last of them 38 s after the outage.
  The judge found no cause for them. [The judge was wrong](bugs/E6-round-9112.md): the mount had been shown a directory's times that were then lost.
- Later in 9112 a gateway and a mount were killed, and a server was stopped. A `splice` on another mount then took 19.7 s against a bound of 16, and an append to the same file and its sync 16.0 s against 12. Other clients read that file meanwhile. A second run showed the same, and there it was H25.

### Rounds since cce21de5

These ran on eight cores of a machine that was otherwise overloaded: two at a time, which saturated those cores, and from 289a6798 on one at a time. The named rounds are those of `scripts/check-promises DIR 47`. `directory-alone-1` and `-2` were not run. No run was condemned for lost data. A second run of a round is on a commit that was meant to mend what the first had found, unless its line says otherwise.

| Commit | Seed | Black box | Operations | Condemned |
|---|---|---|---:|---|
| cce21de5 | 14000 to 14003 | First form: defaults, options, five servers, and one gateway | 427,809 | Nothing |
| cce21de5 | 14010 to 14013 | Defaults, and the loads and faults of `black-box-rivals` while we wrote them | 312,144 | Nothing |
| 81cde822 | 14020 | Those loads, to see that they find what they are aimed at | 52,005 | W9, W40, W75, and changes after the loss of a byte's lock. `shear` missed H71 |
| 8e1734fe | 4793, 4794, 4797, 4798 | `black-box-defaults`, `-defaults-farm`, `-locks`, `-edges` | 378,742 | Nothing |
| 575abc2f | 4795, 4796, 4789 | `black-box-options`, `-options-farm`, `-rivals-options` | 381,348 | Nothing |
| 575abc2f | 4788 | `black-box-rivals` | 89,505 | Nothing, but a load ended on an error of its dead mount, which failed the round |
| 575abc2f | 4799 | `black-box-edges-options` | 84,393 | **An `lseek` gave an invented size** ([W72](bugs/W72-invented-size-by-lseek.md)) |
| 2cc5948e | 14030, 14031 | Aimed at that, without witnesses and with them | 36,782 | W72, twice in 14031 |
| 04a29f23 | 14004, 14031, 4788, 4799 | First form, and the last three that had failed | 289,191 | Nothing |
| 04a29f23 | 14014 | Defaults | 173,384 | A file's new owner got `EPERM` on a frozen mount, which is the open S3 |
| 04a29f23 | 4787 | `black-box-outages` | 40,133 | **W72, after its first fix.** The same round on cce21de5 missed it, so a pass proves little |
| 5f391897 | 14015 to 14017 | Servers that lose large packets or take no connections; `seek` without witnesses; defaults | 320,724 | Nothing |
| 7ff85f38 | 4787, 14018, 14019 | `black-box-outages`; defaults; locks and renames while mounts end | 256,244 | Nothing |
| 4084644a | 4787 | `black-box-outages`, after the second fix of W72 | 40,350 | Nothing |
| 4084644a | 14005 | First form, with defaults | 103,131 | Nothing |
| 289a6798 | 14100, 14102 | As `black-box-outages`, which had shown W72 | 83,871 | Nothing |
| 289a6798 | 14101, 14103 | First form, with defaults; moved working directories | 172,828 | Nothing |

| Commit | Seed | baton-check | Calls | Condemned |
|---|---|---|---:|---|
| 8e1734fe | 4790, 4792, 4772 | `directory-defaults-0` and `-2`, `directory-last-2` | 941,768 | Nothing |
| 8e1734fe | 4791 | `directory-defaults-1` | 432,412 | **Four calls of up to 4.72 s.** Three were reads just after a takeover and two moves, which the simulator then showed as H72. A sync was not traced |
| 8e1734fe | 4710, 4711 | `directory-combined-0` and `-1` | 1,048,702 | Nothing |
| 575abc2f | 4712 | `directory-combined-2` | 328,577 | **A directory's rename gave `ENOTEMPTY`** with no fault (W73) |
| 575abc2f | 4780 | `directory-unmounts` | 146,950 | Nothing |
| 2cc5948e | 4720, 4750 | `directory-takeovers-0`, `directory-extremes-0` | 404,965 | **One late rename in each,** of 4.13 and 4.92 s. In the first, reads took a second with no fault. Neither was traced further |
| 2cc5948e | 4751, 4752 | `directory-extremes-1` and `-2` | 1,092,153 | Nothing |
| 2cc5948e | 4730 | `rados-combined-0` | | It is void, as is a run of the black box beside it with seed 14032, because their folder of 6 GB filled up |
| 04a29f23 | 4770 | `directory-last-0` | 73,254 | Nothing |
| 5f391897 | 4791, 4771 | `directory-defaults-1` again, `directory-last-1` | 611,909 | Nothing |
| 7ff85f38 | 4712, 4771, 4721 | `directory-combined-2` again, `directory-last-1` again by mistake, `directory-takeovers-1` | 894,133 | Nothing |
| 7ff85f38 | 4722 | `directory-takeovers-2` | 337,775 | **An unseen caller got `ESTALE` in a race for a name.** That is the symptom of the open W42, under which the judge now counts it |
| 289a6798 | 4720 | `directory-takeovers-0` again, with no fix but on quieter cores | 283,603 | Nothing |
| 289a6798 | 4750, 4730 | `directory-extremes-0` again in the same way, `rados-combined-0` | 1,094,414 | **In each, an unseen caller's write gave `EAGAIN`** beside another mount's truncate ([W74](bugs/W74-writer-fails-for-good.md)). No call was late |
| 289a6798 | 4781, 4760, 4761 | `rados-unmounts`, `rados-extremes-0` and `-1` | 560,501 | Nothing |
| 289a6798 | 4740 | `rados-alone-0` | 254,662 | **A synced append took 4.17 s,** while one shard was taken over and another went home ([K61](bugs/K61-late-failovers.md)). The cause is not proven |
| 289a6798 | 4741 | `rados-alone-1` | 293,441 | **An unseen caller got `ESTALE` in a race for a name that no `rename` had given.** That was [W76](bugs/W76-estale-for-a-new-link.md) |
| 1c8e8d97 | 4750, 4731, 4700 | `directory-extremes-0` after the fix of W74, `rados-combined-1`, `directory-alone-0` | 2,473,377 | Nothing |

### Rounds on 541b7335

These ran once each, one at a time and on new seeds. The named rounds are 8 of the 36 of `scripts/check-promises DIR 48`, and none is on RADOS. No run was condemned for lost data.

| Seed | Run | Calls | Condemned |
|---|---|---:|---|
| 14200 to 14202 | The black box's first form: twice with defaults, and with all options | 360,875 | Nothing |
| 14203 | The black box, with defaults | 195,444 | **One `getcwd` gave the old path after the process's own `rename` had returned,** a second after its mount had been frozen. It was right within 0.1 s. This is wider than W9, and its cause is not known |
| 14204 | The black box, with all options | 171,615 | Nothing |
| 4894, 4887, 4888, 4898 | `black-box-defaults-farm`, `-outages`, `-rivals`, `-edges` | 435,746 | Nothing |
| 4890 to 4892, 4810 | The three `directory-defaults`, `directory-combined-0` | 3,634,251 | Nothing |

## The simulator

| Commit | Run | Seeds | Simulated hours | Calls checked | Failed |
|---|---|---:|---:|---:|---:|
| 34b9c95 | plain (11 minutes on 6 threads of a busy machine) | 100,000 | 970 | 69,227,081 | 0 |
| 34b9c95 | `--buffer-names`: 1,300,641 creates buffered, 5,923 lost later | 40,000 | 422 | 47,317,059 | 0 |
| a3b5570, one fix later | plain, `--from 100000` | 50,000 | 485 | 34,533,030 | 0 |
| a3b5570 | `--buffer-names --from 40000` | 10,000 | 105 | 11,716,768 | **1** |
| 7822fc0, which fixes that | plain | 40,000 | 387 | 27,636,763 | 0 |
| 7822fc0 | `--buffer-names --from 30000` | 20,000 | 210 | 23,596,185 | 0 |
| c440d34 | `--from 100000`: plain, `--buffer-names` and `--damage`; half of the seeds have witnesses | 12,000, 4,000 and 3,000 | 210 | | 0 |
| b0a0300 | plain, `--buffer-names` and `--damage`; 49 runs lost an early answer | 13,000, 6,000 and 1,000 | 214 | | **1** |

Later campaigns went through all seven modes in turn, with 300 to 6,000 fresh seeds at a time. Only 7438fdea has had the 200,000 that we aim for, and ten of them failed.

| Commit | From | Seeds | Failed |
|---|---:|---:|---|
| 81cde822 | 130,000,000 | 33,500 | 130021195 with `--slow-store` ([L60](bugs/L60-hold-that-moved.md)), and 130100728 with `--gateways` ([H65](bugs/H65-request-on-a-frozen-gateway.md)) |
| 14e2ece9, before its last rebases | 132,000,000 | 27,500 | 132070538 with `--strained` (L60 again) |
| f936d648, before its last rebase | 7,040,000 | 20,100 | none |
| f388db26, 0e8f5e5d and 04a29f23 | 7,100,000 | 16,900 | seven in which mtime went back, all on 0e8f5e5d ([S18](bugs/S18-fields-that-outlast-a-revocation.md#attack)); 7106340 with `--squashed` ([H66](bugs/H66-renames-that-all-come-late.md)); 7101583 with `--buffer-names` |
| 864fa0f3 | 7,116,900 | 12,700 | 7118130 ([H67](bugs/H67-takeover-of-a-refused-log.md), open), and 7119808 with `--gateways` ([L6](bugs/L6-evicted-writers.md)) |
| 63d2e0bc | 7,129,600 | 3,500 | none |
| 90f3aa42 | 7,140,000 | 42,000 | 7168650 with `--buffer-names` ([W80](bugs/W80-rename-to-itself.md)), which passes on 541b7335 |
| 541b7335 | 7,182,000 | 28,000 | 7193451 with `--strained` ([H79](bugs/H79-recall-that-is-not-met.md)) |
| ec6e746d | 9,000,000 | 19,750 | none |
| 8a42ebd0 | 10,000,000 | 48,300 | six: [H118](bugs/H118-one-overdraft-a-second.md), [H119](bugs/H119-move-without-end.md), [W123](bugs/W123-removed-directory-called-damaged.md), a late sync ([K61](bugs/K61-late-failovers.md)), 10022474 with `--buffer-names`, and 10017879 with `--squashed` |
| 7438fdea | 11,000,000 | 200,000 | ten, below |

The checker of names gave up on 10022474. In 10017879 all three servers were lost while the store was full, and took two buffered creates with them. By our reading that is lawful with witnesses, and the checker missed it.
These failed on 7438fdea. Of the code that the simulator runs, only the digest of an ACL has changed since. None was condemned for lost data or a stale read.

| Seeds | Symptom |
|---|---|
| 11028653 and 11113779 (`--strained`), 11112624 (`--buffer-names`) | A sync of all files passed its bound, and took 3.0 to 4.4 s. Not traced (K61) |
| 11047299 and 11147355 (`--buffer-names`) | A sync took 1.2 and 3.7 s though all was well. Not traced (K61) |
| 11090566, 11023345 (`--strained`), 11164700 (`--slow-store`) | A read failed while the store refused a log. Not traced ([H120](bugs/H120-lookups-that-fail-in-a-refusal.md)) |
| 11189289 (`--gateways`) | It ran out of steps, as H118's does. Not traced |
| 11184832 (`--damage`) | The lost head of a removed directory was put back after its leaf had been collected, and was reported as damaged |

Those of S18 and H66 pass on 864fa0f3. In 7101583 a lookup missed a buffered create, whose client was linked to a server that had yet to claim the shard. The simulator allows that, and a real server takes no link before its claim.

On 14e2ece9, seeds 7004623, 7004861, 7006527 and 7028678 with `--buffer-names` passed, as did 7005246 and 7029011 with `--gateways`.

On b0a0300 the checker of names gave up on seed 5682 with `--buffer-names`; with [a better order of search](simulator.md#a-search-that-did-not-end) it passes.
The earlier failure was seed 45671: [a read missed an unsynced write](handoff.md#a-writer-that-nobody-could-tell), whose writer had not heard of a move.

The 100,000 seeds reached:

| Faults | | Rare paths | |
|---|---:|---|---:|
| Servers killed | 250,377 | Moves completed | 1,939,338 |
| Servers frozen | 40,118 | Moves dropped | 90,053 |
| Servers cut off from peers, store or all | 47,932 | Takeovers and restarts | 377,509 |
| Clients killed | 12,855 | Deposed shards that found out | 15,707 |
| Clients frozen | 21,437 | Transactions committed | 257,176 |
| Clients cut off | 22,454 | Transactions aborted | 143,519 |
| Links stalled | 132,702 | Holds expired | 25,886 |
| Old requests replayed | 99,518 | Readers waited out | 418,362 |
| Store operations with unknown outcomes | 453,204 | Flushes past the grant refused | 13,848 |
| Store full | 5,643 | Pages split | 369,999 |
| Wall clocks jumped | 12,850 | Blocks, leaves and checkpoints swept | 52,943 |

### The three failures of scale

At 596716a. Times are virtual, with a store write of about 1.5 ms: they show what waits for what, and nothing of CPU.

| Scenario | Result |
|---|---|
| `flush-move`: 2,000 clients, a move every 2 s | fsync p99 is 2.9 ms with or without moves, and with 1% frozen; 3.3 ms with every notice dropped. Unserved for at most 4.4 ms |
| Either side killed at each of 8 steps | The longest fsync is 2.1 s, and in one case 3.1 s. With three kills in a row, 4.0 s |
| 20,000 cold files | Unserved for 3.3 ms, against 3.4 ms with none. No page is read |
| `fanout`: 3,000 readers | The writer waits 5.5 ms. With 1% frozen, slow or mute, or frozen while the file moves: 1.7 s |
| `storm`: 4,300 clients, 573 moves in 10 minutes | Messages per call rise by 4.8%, and p99 not at all. Map, capabilities, logged state and log stay flat from halfway (the state at 1.8 MB, against 0.2 MB with no moves) |
| More moves, for 20 s | Messages rise by 8% at 60 a minute, 16% at 120 and 91% at 1,200. p99 is unchanged even at 6,000 |
| An importer that hears nothing for 10 s | No more messages than before, 14 copies of the bundle, and 116 requests queued |

### What it found

The first fifteen have a story each.

| Bug | Fixed in |
|---|---|
| **Lost file.** A late write brought a removed directory back, and a rename into it succeeded | 389e3ac |
| **Lost writes.** A shard cut off from its peers kept a healthy writer's requests until the owner expired its holds | dba269a |
| **Stale read.** An importer forgot a writer whose link had broken during the move | 70f3d32 |
| **Stale read.** A writer stayed linked to a frozen candidate for longer than the successor waited for it | 4ce9c94 |
| **Stale read.** A writer's flush waited at the wrong shard, and the right one took it for silent | b17ae64 |
| **Stale read.** An exporter died before it told a writer of the move, and the importer took that writer for silent | 8d1ad19 |
| **Wrong size.** The kernel was not told to forget writes that a full store had refused | dba269a |
| **Write accepted** under a hold that had expired while its client slept. Only `fsync` said so | 3c9f036 |
| **Create succeeded** although its client had heard it refused. The first fix could then make it twice | a294d35, d0e8209 |
| **A change of attributes was reported as failed** although it had been made, if its file was gone when the answer came. | 04c7af4 |
| Leaves and checkpoints of lost swaps were never reclaimed | 389e3ac |
| A resignation restarted a dead writer's lease, so a rival waited for two | 4ce9c94 |
| A long scan loaded its leaves one by one, and began again after each move | 820f648 |
| In a full shard, one client's backlog went before all others | 41733bb |
| A change that waited for room loaded its pages again at every turn | b09e7c4 |
| A client linked to a frozen server that never won the shard lost its write lease | 0662ef1 |
| Rivals for one name starved each other: a rename took 18 s with no fault | 1724da4 |
| A client that had dropped its copy did not follow a move, and cost writers a read lease: fsync p99 was 1.9 s | 241a978 |

It missed that every move added 2% to a reader's lease, so that 150 quick ones made 2 s into 36. The check from outside met that; a
story now holds it (596716a).

## The model of the handoff

`testing/model` visits every order of events in a small world: one file, a reader and a writer, two or three shards, leases, flushes
and their completion records, broken links, resignations, and takeovers that leave the deposed server running. In every state no read is stale,
each flush counts once, the file has one owner, and a waiting flush is answered within one read lease once faults stop.

| Command | Scopes | States | Counterexamples |
|---|---:|---:|---|
| `cargo test -p baton-model` | 9 | 4,596,028 | none |
| `scripts/model` (32 minutes on 6 threads of a very busy machine) | 9 | 231,725,610 | none |
| `cargo test -p baton-model`, without each of 34 rules in turn | 34 | | 34, of 5 to 19 steps |

It found one stale read that the protocol allowed, before the client was finished: the old owner's grant could arrive after the new
owner had answered the client's own change. [The journal](model.md) has that, the scopes, and what the model leaves out.

## POSIX, through mounts

`cargo test -p baton-testing --test posix` runs these on two mounts while their directory moves, most of them every second.

| Test | Result | With a takeover too |
|---|---|---|
| `pjdfstest` 0.2.2, with and without `buffer_names` | 397 passed, none failed, 1 skipped: `link::link_count_max` needs a limit on links | |
| `fsx` 0.3.2, two runs of 6,000 operations; `fio`, five jobs verified on the other mount | No error | |
| `tar`, `rsync`, `git` and four SQLite writers | Equal trees, a clean `git fsck`, no lost update | yes |
| 12,000 random calls, against a local directory | Every result and errno agrees | yes |
| Appends, exclusive creates, exchanges, opposing renames, locks, mappings, ACLs, holes in 100 GB | As [promised](../docs/semantics.md) | yes |
| Listing a million names while they change | None missed or doubled; the mount took 54 MiB | yes |
| A million random overwrites of 64 MiB | Exact; another mount then read it all in 0.45 s | yes |
| Readers that race writers, truncates, `stat` and `chmod` | Nothing old. [These tests have failed](file-size.md) for five races | |
| io_uring, libaio, `copy_file_range`, `sendfile`, `pwritev2`, and writes under a mapping | Nothing old and nothing lost. [linux.md](../docs/linux.md) has what each rests on | |

## Other kernels, and namespaces

**The script has not yet passed as a whole.** These are its last results, emulated on a busy machine. It names each known failure, and [limits.md](../docs/limits.md) gives Linux's reasons.

| Setting | Commit | Result |
|---|---|---|
| `pid` | d0cc51f | Passed in 9 minutes: 158 tests, and 6 known failures for callers that the mount cannot see |
| `user` | d0cc51f | Passed in 18 minutes: 129 tests, and one known failure, in which a million overwrites ran out of time. It skips 44 tests that need the machine's root |
| `6.12` | 2be49d7 | All 137 POSIX tests apart from `large::` passed, as did the 40 of expiry and those of FUSE. We stopped the last step, which is `large::` at full size |
| `6.1` | 2be49d7 | The same, but `fairness::calls_that_wait_for_a_dead_mount_keep_no_other_call_out` failed in its setup, which waited in vain for its files to be written |

On 342ea1ca we began `6.12` on six busy cores, and stopped it partway through the POSIX tests. All of FUSE and of expiry passed, and 104 of POSIX.
`mappings::a_write_comes_after_the_stores_in_however_many_dirty_pages` **failed** after over a minute, and its message was lost when we stopped the run. By itself it passed once on idle cores and twice on starved ones.
On cores that were starved further it failed once in its set-up, and did not end in time in three more tries.

We ran `large::` by itself on b1c31cf. Under each kernel two tests passed. The two of a million calls ran out of time, and passed with 20,000.

## xfstests

We run the generic group of [xfstests](https://git.kernel.org/pub/scm/fs/xfs/xfstests-dev.git) (`63a29724`, `FSTYP=fuse`) on Linux 7.3, while the
test and scratch directories move to another server every second. Each test has a cluster of its own, with TLS, two gateways and witnesses, and `baton fsck` follows it.
Each of the suite's mounts is a fresh `baton mount --suid --dev --file-handles FILE -o buffer_names,long_names`, of which one directory is bound in place.
Mounts and unmounts take turns, so 604 does not meet the race that it looks for. A test's `sync` reaches only its own mounts, as `syncfs`, and `fsstress` calls none.
The suite is not part of this repository, and what it has found is in `posix/io_paths.rs`, `locks.rs` and `mounting.rs`.

Of 787 tests, we leave out 190 that may change the whole machine, and 399 skip themselves for want of reflinks, quotas, a block device, a test user and the like.
**Of the other 198, 186 passed, 9 failed, and 3 are stress tests that we have not run to their end.** That is on cefaf3d, with about 5,500 moves, and
the longest test took 201 s. The same nine failed on 38c41df. Of the stress tests, 521 and 522 passed when shortened to 100 s,
and 551 had reported nothing when we stopped it after 150 s, on e023622.

On 81cde822 we ran a subset of 292 tests, with default options and on a loaded machine. 175 passed, and the same nine failed. So did 423, which showed [W75](bugs/W75-ctime-moves-at-a-commit.md), since fixed.
We stopped ten after 240 s: 069, 089, 127, 438, 476, 521, 522, 551, 642 and 707. The rest skipped themselves or did not run.

On 3678dd9a we ran 355 tests, with default options and on a loaded machine. **198 passed, the same nine failed,** and 145 skipped themselves. We stopped 069, 089 and 438 after 400 s, and did not start 476, 521, 522, 551, 642 and 707.

| Test | Why it does not pass |
|---|---|
| 003, 192 | Reading [does not update atime](../docs/semantics.md#other-differences-from-a-local-disk) |
| 213, 568, 701 | `fallocate` reserves no space |
| 504 | Locks do not appear in `/proc/locks` |
| 631 | The mount cannot be the upper layer of an overlay |
| 490 | Holes are exact to the byte, so the test measures a block of two bytes. One of its offsets then lies past the end of its file, where it expects data |
| 394 | Its checks pass. Its clean-up raises a hard resource limit, which the machine did not allow |
