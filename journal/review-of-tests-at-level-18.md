# Review of the tests that changed for level 18

A test may be replaced only by one that is as strict, and somebody else must check that. This is an independent review, by a model that wrote none of these changes. It compares `a07ead64` with the tree at its freeze.
The tests were judged by reading their differences, and none was run for it. The mechanisms were read too, and some were tried on real programs of `7bc987e4`.

The verdicts are **as strict**, **looser by decision**, where the product's rule was changed on purpose and the test follows it, and **too loose**.

## Too loose

| Test or judge | Why | State |
|---|---|---|
| The simulator's stalled importer | Its 10% were taken of a rate before the stall, which the renewals of new clients had inflated. They are now taken of a rate after it, so a flood that lasts raises its own measure, and redirects are counted apart | Mended: it is held against a run with no stall. The mean may be 3% higher, and is 0.2%. No second may pass the calm mean by 10%, and the worst does by 6%. A first form compared second with second, and failed by the noise of the calm run, whose seconds differ by 10%. Redirects keep their own bound, of 30 a second for each client |
| `loss_of_the_old_process_cannot_be_listed_or_accepted` | It asks `baton losses` again until that lists the file, which hides P1962 | Mended: it asks once, and P1962 has a case |
| L60's story | It had been expected to fail, and now passes with keepers and wire 20. That left the rest of L60 without a test | Mended: the old form runs with wire 19 |
| H92's two cases | Their bound went from 2 s to 28 s, and their load from 12 s to 9 s. The read lease went from 2 s to 120 s, so any wait for a timer still shows, and they may no longer fail. But a stall of seconds that no timer ends now passes, and only the case with punches was seen to fail without the fix | [Two more cases](cases-that-decide.md#two-tests-that-were-timed) have the old bound, by a clock that leaves out waits for a processor |
| The black box's concession of W1302 | It is rarer, since a plain kill concedes nothing. But after an `umount -f` that beats the watchdog it covers more files than before, and the check itself makes that unmount. It could wait for the watchdog, and concede only after `abort-mount` | Open. It concedes only errors |
| The simulator's audit of levels | It knows the new edits and tables, but not the steps `Event` and `SetAttr`, or a striped id. So it would not notice those below level 18 | Mended: it knows them, and a story asks for stripes and events at every level. That found [L2060](bugs/L2060-index-that-stays-at-level-17.md) |

## Looser by decision

| Test or judge | The decision | Remark |
|---|---|---|
| H25's three cases are one, whose writer syncs before it dies | A read must wait for a marked write | It tries six ways to read, may no longer fail, and checks new bytes where the old ones were unchanged |
| `no_page_is_fetched_beside_a_silent_writer_and_stores_are_ordered_once_that_has_woken` has a store for a write | A writer with nothing to lose is passed, and that write may have been committed by the pause | A silent writer with a buffered write now keeps a mapping waiting only in a story |
| The cases of replacements lose their checks of a second mount and of the old process's death | One connection is passed on, and the old process ends | Each has a twin for the new process. A lock is also tried from another machine. Three cases that always failed must now pass |
| Python's `shutil.move` of a file onto itself must succeed; `unmount_leaves_a_replaced_mount_at_its_path` detaches | A replaced mount is the same file system, and is busy as any other | The file and the write must still be there |
| An upgrade of the package must replace mounts | It now does | A first install must not. No case has `keep-mounts`, a real systemd, or a real mount of 0.2.1 |
| `a:/moana` is no longer a bad source; `manual` needs no `--json` | Addresses have default ports | A new test has the bad lists |

## As strict, or stricter

| Test or judge | Remark |
|---|---|
| `baton-check` has no excuse for H488 | The planted history that showed it must now be condemned |
| The black box: a mapped file is incomplete only with an unsynced store, and `SIGBUS` is told from the end of a growing file | Each new rule has planted histories. `replace-mount` excuses nothing |
| H488's case, P307's, W1302's two | They may no longer fail, and check more. `open_until_freed` now tells the time by the rest of P307, so a fix of that needs another clock |
| H1625's story | It may no longer fail, and its bound went from 500 ms to 100 ms |
| The units of `liveness.rs` | Their hold has moved, as every imported one has |
| U16's case sleeps for its read lease, and then asks once | The lease began before the sleep, so a slow machine cannot fail it. It had accepted `ENOENT` for any time |
| `sqlite_recovers_after_a_loss` | It has 300 rows for 40 |
| The pinned formats | Lines were only added. Wire 19 is now held as 18 is |
| The simulator's judge of names, and its pictures of snapshots | They differ only for striped directories. Seeds without the new modes draw the same dice, but none has a client of wire 19 or a handover |
| `check-healing`, `rehearse-farm`, the levels in two cases of keepers, the lists of layers | They follow the product. `rehearse-farm` keeps its kills, its judge and its `fsck` |
| The stores' conformance tests end before the destructors of librados | The exit status is passed on |
| `garbage.rs` counts only blocks, and no draft | An anchor's draft came and went by chance. No test there is about drafts, but a block's draft that was left behind would no longer show |
| The mirror's test of a newer version takes 3 for 2; the unit of an idle stripe | Version 2 now exists. The unit goes through the whole balancer, with a rare look |

## New tests
Each asserts something. The simulator's stories bound only virtual time.

| Test | Risk | State |
|---|---|---|
| `frozen_writer_that_a_mapping_has_passed_carries_on_at_the_true_end` | It wrote just after sending `SIGSTOP`, which takes effect later | Its author had found and mended that |
| `so_it_is_if_the_write_back_was_waiting_in_the_mount` | The same, with its server | Mended |
| W1302's cases | They fail if the watchdog gets no processor for its two seconds | Open. Their author ran each 20 times on a busy machine |
| `admin_finds_who_removed_a_tree` | A close that takes longer than two commands would add an event | Open, and unlikely |
| The cases of stripes, and of a limited client | They need eight creates in 2 s, or a rate below a bound, and try again until then | Sound |
| W483's case | It has never shown its bug | Open |
| The cases of stripes, since the default went from four to eight | They use the default, which changed in the last minutes | By reading, eight are dealt to the same three servers |
| The story of 600 catch-ups (H740) | It was not seen to fail without its code | Mended: it also runs with the turns switched off, and must then fail |

## What the reading of the mechanisms found

| Find | What happened | State |
|---|---|---|
| L1961, which is W1920 | A mirror with striped directories still had version 1. `baton restore` of `a07ead64` left them empty, verified the rest, and succeeded: 4 of 12 files came back | Fixed: such a mirror has version 2. The same trial now ends with a refusal |
| W1960 | On a mount of wire 19, `rm -rf` of a striped directory succeeded and removed nothing. The refusal was `EINVAL`, which `rm -f` takes for a missing file | Fixed: it is `EACCES`, and the same `rm` now fails |
| P1962 | `baton losses` failed just after a replacement had returned, once in six tries | Fixed. One that is asked during the replacement is put again to the new process ([P1962](bugs/P1962-losses-during-a-replacement.md)) |
| P1963 | Beside servers of wire 19, `baton limit` timed out, and did not name `baton upgrade` | Fixed |
| W1881 | `mount --replace` took any error of `statfs` for a dead mount, though a living one gives `EIO` while its store refuses it | Fixed, with a case that injects the error |

These held. No program of 0.2.1 was at hand, so `a07ead64` stood for every older one.

| Mechanism | The argument | The trial |
|---|---|---|
| The lapse of an idle writer's grant | Silence only chooses the moment. The logged blank mark says that nothing is lost | 37 freezes under eight appenders and eight mappers, with 206 lapses. Every record and store was in its place |
| `Describe`, and the seekers | No size that it gives has a timeout. To forget a seeker only lengthens a wait | Read only |
| Lapsing leases, unanswered revocations, reads that are put off | A lease comes only by a message, and that takes the link's notices along. A broken link drops the cache | Read only |
| No barrier at the end of a transaction | `Finished` still waits until the intent's end is durable, so no coordinator forgets a verdict that the store needs | Read only |
| The swaps that members have noted (L1701) | A keeper tells of a note only once it is synced, and never lowers it. So a power cut cannot make a true disk look old. An idle index is still swapped, so a copy soon is too old | 32 kills of every process, some just after a keeper's or a server's. Each restart served, with all 8,843 answers. A kill loses no unsynced write, so that half rests on the reading |
| A replacement of an older mount | It is refused before anything is touched | An open file went on. With the data store away, the command only waited |
| Stripes and older programs | | `ls`, `find`, `tar`, `du`, a snapshot, `changes`, `mirror` and `baton rm` all failed aloud |
| Level 17 with both builds | | Events, stripes, a monitor's credential and the upgrade were refused. Copies, clones and moves worked, and the older `fsck --deep` found all sound |

## L1304's proof
[It says](marks.md#what-cannot-be-fixed) that `tar` is safe only if `stat` fails or says more than 0, and that `cp` and `mv` work only if it does not fail. Neither holds as it stands.
With `ENOENT` injected for an empty file, GNU `tar` exited with 1, `test -s` was false, and `mv` replaced the file. And `tar` opens an empty file whose mode lacks a read bit.
Both answers are false, and the first would let `O_EXCL` succeed on a name that exists. So the decision stands, and what is proven is that no true answer serves all three without a guess at the caller.
