# A review of the tests and judges that were replaced

This is a model's review by reading: it wrote none of the changes, and compiled and ran nothing, not even the edits that it proposes.

| Test or judge | Change | Verdict | Proof, or the edit that restores it |
|---|---|---|---|
| `judge/timing.rs`, `check-black-box` and their planted histories | A look may wait a write lease for a silent mount with unsynced writes, though that has not looked at the size | Looser but necessary for a right answer | Linux shows a buffered size without asking (U6), and a shown size must not go back. So readers wait, unless every write is a commit. The wait is bounded. After a `stat`, or for a library, it is now condemned |
| `timing.rs`, `looks_at_buffered_writes` | That wait is also allowed where nothing can be buffered: after a `syncfs`, after a finished `O_SYNC` write, and for a spot that is a symbolic link, was renamed into place, or went to another | Looser without proof | Let `commits` also match `SyncAll`. To the arm of `Plant` add `&& !spot.is_symlink() && !spot.is_renamed() && it.reply != Some(Reply::Taken)`. To that of `Write` add `&& !(case.history.durable.contains_key(&it.stamp) && it.done_by() < silence.begin)` |
| `check-black-box`, `meets_buffered_writes` | A `stat` may wait a write lease for a mount that wrote and then synced. That was condemned | Looser without proof | Replace `it.get("how") in SIZES` with `(it.get("how") in SIZES or it["op"] == "sync")`, and `it.get("key", 0)` with `it.get("key", it.get("log", it.get("of", 0)))` |
| The simulator's `actor.rs` | A write of half an hour may have an unknown outcome | Looser but necessary for a right answer | Its shard may have forgotten it, so a refusal proves nothing (L302) |
| The same | So may a call of any kind, and with `ENOSPC` | Looser without proof | `flush_refused` tells only writers, and never with `is_full`. Add `&& !is_full && matches!(failed.ask, Ask::Write { .. } \| Ask::Append { .. })` to `is_too_old` |
| The simulator's `stage.rs` | A story is hung after 4,000 s, not 3,600 | Looser but necessary for a right answer | L302's story must pause for 3,700 s. The bounds on calls are the same |
| `audit.rs`, `check_usage` | It counts again after a mismatch | As strict | The count and the charge were read at different times. It still passes only on exact equality, and fails if the count has not moved. The trace of the seed that failed was not read |
| `audit.rs`, `conclude` | No wait before all servers are killed | As strict | Stricter |
| The simulator's `check/`, and `checkers.rs` | No excuses for early answers or buffered names. An expiry excuses a size that goes back only for kept writes | As strict | Stricter. The check that no number is given out twice lives on in `numbers.rs` |
| The other judges of `testing/check` and `check-black-box`, and their planted histories | The same excuses are gone, and histories that were lawful are condemned | As strict | Stricter. Every client now unpacks |
| The two SQLite tests in `expiry/losses.rs` | They demand `EIO` where they demanded success | As strict | They had demanded a sync that hides a loss (U4). They still assert integrity and the count of rows on both mounts. Recovery on the mount that lost the writes now needs an operator, which is a recorded cost |
| The check's load | It acknowledges its mount's losses before it starts SQLite | Looser but necessary for a right answer | SQLite recovers by syncing a file that lacks a write, and that sync must fail. The judge still demands every acknowledged commit, and a cause for every complaint |
| The same | Every mount does so, the auditor's too, and the command also ends other mounts' records. No test of SQLite shows any more that another mount recovers unaided | Looser without proof | In `sqlite_recovers_on_the_mount_…`, play each mode a second time without the acknowledgement, and make the insert and the check on `farm.there` |
| `fsck.rs`, `problems` | Its text is the same, but what fsck could not check has left that list. A run that checked nothing now passes where no problem is expected | Looser without proof | Add `assert!(report["sound"] == true \|\| report["problems"][0].is_object(), "{report}");` |
| The check's fsck under load | For the same reason, an incomplete run counted as done. It now asks for `sound` | As strict | That is only a count. The last fsck must still exit with 0 |
| `refusal` in `testing/cluster` | It expects 3 of fsck | As strict | It is still one exact code |
| The simulator's `witnesses.rs`: the stories of blind fences | Deleted, with the four `BlindFences…` defences | Looser without proof | That code is not gone: `log/deposit.rs` runs when a killed server of 0.2.0 is succeeded. `old_stores.rs` shows only that a deposit which is already there is read. Add a shard story on a recorded log with witnesses, as `delegations.rs` does. Assert that a late deposit is taken, that the wait stands still while the store takes no writes, that inode numbers and directory ids are skipped, and that a client is told what was kept |
| The rest of those stories, the cluster's and the cases' `witnesses`, their model, their unit tests, their alert and metric, and two stories in `refusals.rs` | Deleted | About code that is gone | `answers.rs`, `stored_answers.rs` and `names/answered.py` demand that no answer precedes the store. Three stories that still apply have moved to the first |
| The simulator's `delegations.rs`, one story each in `kept.rs` and `shown.rs`, and the client's `a_logs_timed_flush_…` | Deleted | About code that is gone | No client buffers a name, guesses a mark or lets a flush wait. The random runs over trees have moved to `answers.rs` |
| The shard's four forgeries of delegations, and the cluster's thief of an inode number | The four run on a recorded log. The thief is deleted | As strict | They demand the same refusals of an inherited delegation. No new one can be had, and a story asserts that |
| H201's `look_at_the_size_after_each_write_costs_a_commit` | Deleted | Looser but necessary for a right answer | A size that was shown outlives its writer only if it is committed, which the case forbade |
| W203's case; the inverted stories in `fairness.rs` and `refusals.rs`; `expiry.rs` | They forbid the loss, the wait and the early success that they expected. The writer is killed, not paused | As strict | Stricter |
| `shown.rs`, `snapshots.rs`, `volumes.rs`, `takeovers.rs`, `library.rs`, `posix/syncing.rs`, `an_unmount_names_a_file_…` | Another way to get a buffered or kept write, or to see that none is left | As strict | The verdicts are the same, but for the wait of the first row |
| The nemesis, `seeds.rs`, `check-promises`, `campaign`, `farm`, and cases that lose their options | No witnesses or buffered names. `LoseWitnesses` is `LoseAnswerer` | About code that is gone | The seeds and their number are the same, and up to three servers still fail just after an answer |
| Three cases of L5, L16 and L68 | Their servers get empty disks | As strict | The note on the disk would refuse the store first, and hide the defence that each tests |
| Cases of L5, S10, W106 and W109 | No longer expected to fail | As strict | Stricter. W106's compares one pair of numbers, so it cannot show that ranges never overlap |
| `trees.rs`, the stopped import | It finds the part by its private name, and demands exactly the missing islands | As strict | At least 512 must be there, so no more is stored again than before |
| `behind_a_frozen_mount` | It polls first, and asserts that the call has begun | As strict | A write that begins after the mount has caught up is in no race, and may succeed. No verdict has changed |
| The check's unmount | It makes the bare call | As strict | It is the old helper's loop. The new helper's sync would have hidden what an unmount leaves unflushed |
| `sync_misses_stores` | A write lease of 120 s | As strict | The writer stays frozen until every file is read, so a longer lease cannot supply a store that `sync` missed. It only prevents a lawful expiry. That a long freeze caused the failures is inferred: nobody timed one |
| `files_made_after_a_log_was_given_up`, and `a_log_restored_from_before_a_move_…` | They give `adopt` its new flag, or a whole backup | As strict | The verdicts are the same, and the first now asserts that `adopt` succeeds |
| W3's `open_file_without_a_hold_misses_a_synced_append` | Its store is in memory, after it ran out of time | As strict | The limit on holds and the verdict are the same. Only its set-up had become slow, since each change of a name is now a commit |
| W301's new `append_whose_buffer_goes_away_…` | It passed, and is now expected to fail | As strict | The assertion is the same. Its fix caused four worse bugs and was undone, and the README lists the bug as open |
| The new cases of W302 and W403 | A smaller filler, and a cut that lets healthy nodes dial | As strict | The first still demands `ENOSPC` and the exact size. The victim of the second is cut off as before |

The proposed edits have since been made, and `sqlite_recovers_by_itself_on_another_mount` added. One gap stays: no story covers a takeover from 0.2.0 with a late deposit or a stalled store.
