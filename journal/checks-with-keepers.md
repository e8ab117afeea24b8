# The checks, once keepers were the default

## Unsteady tests
One test that fails once in 2,800 stops a release, so each failure was traced.

| Test | Cause | Mend |
|---|---|---|
| `a_deleted_pool_is_a_refusal_and_not_a_missing_block` | By our reading, a daemon of RADOS still served the pool, since it had not yet heard of its deletion. The read was right | It waits until no daemon lists any of the pool |
| `a_damaged_log_record_is_never_skipped...` | It had to mend the log within the four seconds for which a read waits | It demands the read's `EIO`, and the right bytes after the repair |
| `change_that_was_logged_as_its_server_died` | The mount rightly knew a name to be missing until its read lease ended. That came first in 9 of 40 runs | It asks until the answer changes, and then demands `EIO` |
| U14's case without keepers | `mount --bind -o ro` failed in 2 of 4 runs. It takes two steps, and we take it that a server opened a file for writing between them | The folder is made read-only in one step, in three cases. Each then passed 12 of 12 |

The last two had passed their authors' repeats. Both showed when many copies ran side by side on idle cores, which makes the servers fast and the test slow. A busy machine slows both.

[A review](review-of-tests-with-keepers.md) found five changes too loose. H1625's wait now has a bound, the keepers' own ratio under moves is an expected failure (P1632), the storm weighs a run as the shard does, and H24 and H201 count only when a segment is open before and after.
**The simulator still does not judge the `syncfs` of a mount that started after a lost write,** since its clients have no common clock. The mends of this page, but for the first two, came after that review, and nobody else has read them.

## The tests of real clusters
Of 428 tests in Rust, 14 failed with keepers, and none for a fault of the product.

| They assumed | Now |
|---|---|
| A log of objects, which they damage or refuse (3) | They name `--keepers 0`. One has a twin with keepers |
| That a forged or restored log needs no index (3) | They forge the records inside indexes and runs |
| That a copy or an adopted store is served without keepers (6) | They deploy keepers as the manual says, and those on directories run both ways |
| That a change waits for `log/` (2) | They stall `index/` too, and one also pauses a keeper |

We first resealed each forged record at the first level. A record's level tells where the log of objects ends, so that cut the log off. We took that change for passed while its tests were still running, and three tests stayed broken for 45 minutes.

`baton-check` now has three keepers, each on an ext4 that forgets what was not synced, and eleven faults of theirs. Nine of those and a cut of all power ran once on a build from the middle of this work, and every promise was kept. The other two ran in an earlier round that the check's own fault ended: a container's copy of a keeper's mount kept its disk shut down.

## After the last change of the product
| Check | Result |
|---|---|
| `make test` | 2,856 of 2,857, and after the mends above 2,858 of 2,858, in 15 minutes without its build |
| The short cases of each file that changed, 48 side by side | 936 runs passed. One case in an emulated kernel was drawn by mistake, and met that run's limit of a minute |
| The reports' black box, unchanged, with default options | **It never starts.** It runs `baton down`, and then starts all processes by hand but the keepers, which it does not know |
| The same, with `--keepers 0`, seed 24011 | Kept: 94,996 operations, 17 faults |
| The same, with keepers added to the two lists of what it starts, seeds 24022 and 24023 | Kept: 207,946 operations, 37 faults. It strikes no keeper |
| `check-black-box --tls --gateways 2`, seed 24014 | Kept: 161,177 operations, 18 faults |
| `check-black-box`, seed 24013 | **Failed,** by 47 errors and 18 short reads of a mapping. Those that it printed followed a mount's death |
| `check-black-box --faults kill-mount --loads grow,tail,slots`, seeds 24101 to 24104 | **Three failed,** by errors alone. With the build before this work, all four did, one by short reads of a mapping too |

The history of seed 24013 was not kept, so we cannot prove its cause. Its short reads looked like a `syncfs` that had vouched for lost bytes as its mount died. About 850 kills beside four loops of `write` and `syncfs` lost nothing, 500 of them on this build, and that seed's audit found every synced byte.
The recorder cannot tell `SIGBUS` from the end of a file, and another reader got `EIO` from the same file at that moment, through io_uring on a writable descriptor. So we take both for W1302, which the judge concedes only after `sendfile` and `splice`.

With a trial judge that also conceded io_uring, and `EIO` from a seek to the end (P1750), two of the three kept histories passed. The third still had 40 errors. Those that it printed were on a file that the dead mount had only read, by plain `read` on a writable descriptor. We have not traced that, and have left the judge as it is.

`scripts/check-promises`, the full campaign and `check-healing --rados` were not run on this build, and neither were the reports' cases as a whole.

## The package does not replace mounts
An upgrade of the package was to use `baton mount --replace`. An independent test then showed that `cp -x` skips directories across a replacement, and succeeds (W1684). An unattended upgrade must not do that, so the operator runs it. Passing `/dev/fuse` on would [end the cause](replacing-a-mount.md#what-is-left).

## A flaw in this work's timings
For 47 minutes a benchmark had raised the priority of nearly all our processes by mistake, against those with a session of their own. Times from that busy machine are rough anyway, and the figures in the manual are from others.
