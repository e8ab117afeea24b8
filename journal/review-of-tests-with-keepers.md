# A review of the tests that changed as keepers became the default

A model that wrote none of them read the changes to existing tests, harnesses and judges from c03e9306 to 13ad5f6d, and ad9b3a05.
Every verdict rests on reading. Nothing was run, so no mend below has been tried. Five changes are too loose.

## Too loose

| Change | Verdict |
|---|---|
| The simulator takes a `syncfs` as proof of another mount's write only if both are in one place (1d556030, seed 331) | **Too loose.** The old judge was wrong, since D25 binds only the mount that lost the write and those that replace it. But [the semantics](../docs/semantics.md) said already that a mount which started after the write counts as one, wherever it is, and the judge now asks nothing of it. Only a case of L600 does. To mend it, record when each mount began, and take its `syncfs` as proof too if that was after the write. Seed 331 must then still pass. If it does not, it has shown a bug. |
| `nor_does_a_resignation_just_after_a_takeover` may fail on keepers (H1625) | **Too loose.** On objects it is unchanged. On keepers any wait is excused, even a whole write lease, which is what the story is there to catch. A seed that fails also skips its audit and the later seeds. H1625 admits one second more, so demand that bound under another message, and excuse only what lies between the two bounds. |
| `flush_move` on keepers is held to twice the calm p99 of a log of objects | **Too loose.** The bound in milliseconds is the same, but the test asked that moves at most double a sync. On the default log they take it to 2.1 times by the author's measurement, and no test says so. Keep this bound, and add the ratio on keepers as an expected failure with a known issue. Dropped notices, frozen clients and killed servers are no longer played on objects. |
| The storm adds the number of runs to the number of a log's records | **Too loose.** A run holds many records, and the shard itself weighs one as 16, so the bound on a log's length has become far wider. Weigh runs as the shard does. |
| H24 and H201 count commits at the keepers | **Too loose.** The limits are the same, but a record that goes through the store while no segment is open is not counted, and a count of zero passes. Count the log's positions, or demand one open segment throughout. |

## Looser by a stated decision

| Change | Verdict |
|---|---|
| The independent check excuses the mapped counter's `SIGBUS` | It is excused only where its `EIO` already was: the mount may have expired since the counter last succeeded there. The semantics now demand that signal of an incomplete file (L644). SQLite gains no excuse. |
| The black box excuses `EIO` from a story's `link`, a draft's read and a draft's `syncfs` (ad9b3a05) | D25 demands all three. Each is excused only on a mount that has died, while that file may be incomplete, or for `syncfs` any file. A draft that reads no longer counts as a write, which is stricter. Planted histories bound the link and the read on both sides, but not that `syncfs`. |
| K46's three cases wait until the mount has seen its link break | A change that was sent before that may have been made, so it now waits (U16, H1624). Their demands and limits are the same, and a new case covers the change that was on its way. |
| `fsck` beside renames may list two inodes as unchecked | That is the price of W1211. It must still prove no damage, doubt nothing else, and find all sound afterwards, which is new. W107's case still demands status 0. |
| Most cases and tests of real clusters run with keepers only | Their demands are the same. The log of objects keeps its twins and the tests that are about it, and loses the rest. |
| Stories that are told once run on keepers only, each step of a crash has one seed on each log, and 58% of random seeds have keepers | The demands and the number of seeds are the same, so the log of objects gets fewer runs. |
| Five stories of honoured delegations are gone, and so is the fuzzer's arm for them | They went with their code. A new story shows that a stored delegation allows nothing and expires. |
| Three tests of expiry no longer store through a mapping of an incomplete file | That was the hole L644. They now demand `SIGBUS`, or mend the file by `write`. |

## As strict, or stricter

| Change | Verdict |
|---|---|
| S10's case accepted that keepers refuse a mended authority (4aa4ec9a, H1603) | It was looser, and cb981c17 restored it. It is as strict, and now runs on both logs. |
| Tests that now say `--keepers 0`, and those in emulated machines | They are as strict, since they had no keepers before. Nothing plays these with keepers: the truncate beside a refused log, H6, H111's inodes, and `fsck` after the metadata has moved. |
| Cases with twins, the procedures of stores, and `stored_answers` | They are stricter, since both logs must give the same verdict. |
| The simulator's stories run on both logs, and those of a refusing store on objects and on drains | They are stricter. The few that stay on objects are about fences, notes of the end and extended leases. |
| The simulator checks what differs between snapshots, replaces mounts in their place, and damages runs and indexes | It is stricter. |
| The keepers' campaign excuses only the harm that it finds in the store | It is stricter. |
| The independent check has keepers, with disks that forget, and `check-promises` has a round without them | They are stricter. A keeper's fault excuses only a detour. |
| `check-healing` checks the working directory, and can replace mounts | It is stricter, since a replacement excuses nothing. |
| The test of a damaged record demands `EIO` of its reader, and the bytes after the repair | It is as strict about bytes. It demanded a wait before, which raced with the `EIO` that K46 demands. |
| The test of a deleted pool waits until every daemon has dropped it | It is as strict, since that is set-up and none of our code. |
| `fsck`'s forger keeps each object's level, and reaches into runs and indexes | It is as strict, and still demands that it has forged something. |
| SQLite's recovery has 40 rows and a cache of 5 pages, not 300 and 50 | It is stricter. The transaction still spills, and recovery may now need no acknowledgement. |
| H1303's case retries once with a long timeout, and H1305's demands success after a seek | They are stricter. A write at a chosen offset must still fail its sync. |
| The cases of L644, L1311, W1301, W1501, W1502, W1503, U15 and H1303 are no longer expected to fail | They are stricter. |
| Rings lie on a tmpfs, `up` may take 180 s, the set-up of L57 and L68 may take 240 s, and the judge's clock is monotonic | They are as strict. That is set-up, and those tests never cut a disk's power. |
| H205 waits for the gateway too, H85 gives `--trust-store`, L4 and H205 leave the keepers running, and `spare_keeper` reads one status | They are as strict, since only their set-up changed. |
| `three_lost_disks` and the restored store's start go through `up` | They are stricter, each by one assertion. |
| Two tests leave `no_keepers` out of their lists of problems, and the test of health spoils the indexes in place of the logs | They are as strict. |
| The backup's recipe, the snapshots on RADOS and S3, the alerts, the metrics and the honest night check more | They are stricter. |

## New tests

`what_keepers_confirm_while_the_metadata_store_is_away_outlives_every_server` also passes if the keepers confirm nothing, since its writer may wait until the store is back.
The simulator's `no_change_waits_for_the_store_and_none_is_lost_with_its_server` is what proves that promise.

These could fail on a busy machine without a bug.

| Test | Why, and what would steady it |
|---|---|
| `a_farm_of_the_last_release_gains_keepers_while_it_renders` | Its rings lie on the disk that all tests share, and it needs three open segments in one status. Give it the tmpfs that other clusters have. |
| `new_directory_for_a_store_whose_keepers_are_gone` | It removes the link to its tmpfs, and then needs the same. Link an empty folder of that tmpfs again. |
| `replacement_gets_no_port_or_cache` | It asks for the new mount's health once. Ask within its wait. |
| H24 and H201 | Their count breaks if no keeper answers within a second. Ask until all three have. |
