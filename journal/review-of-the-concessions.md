# A review of the changed tests, judges and promises

A reviewer who wrote none of them read the changes from d5b32af5 to c3f9af34. The verdicts come from reading. The reviewer changed no code, so nothing under "To tighten" had been done at c3f9af34.

No promise about data or answers is weaker. Three about availability are: D24, D27 and D54. Two concessions of the judge are wider than they need be, and the fault tests cover less in two places.

## Judges and fault tests

| Change | Verdict | To tighten |
|---|---|---|
| `judge/lookups.rs`: a call behind a first lookup may wait a write lease (H488) | **Looser, and forced by no right answer.** It stands only as an open bug's expected failure, and is no fix. It excuses waits alone, keeps a bound, reports each by name, and has five planted counter-examples. D15 is unchanged | In `hold_up`, require a change of that mount in that directory beside the lookup, which may be the call itself. Excuse a rename elsewhere only if that change is a rename between directories. Excuse only the time until the lookup ends: now any overlap buys a whole write lease |
| `judge/timing.rs`: `Open`, `TruncatePath` and `Misfire` look at buffered writes | As strict. They could already wait for any silent writer of the file | |
| `judge/programs.rs`: `locks_lost_from` | **Looser. Forced by L9, but too wide.** It excuses any complaint, even of a malformed database or a copy that differs. It also counts processes that have ended. A missing or invented commit is judged as before, and lasting damage still fails a later `Verify` | Take each thread's last call only if it is a `Start` or `Commit` that succeeded, and add the calls under way. Excuse only what a refusal causes: `EIO`, or a database that is read-only or will not open. Plant a history for each. It has none |
| `load/programs.rs`: a SQLite process whose commit failed is ended | **A weaker workload,** since L9 would otherwise stop all later programs. No fault run now keeps an old mapping of the log's index beside new ones. One test in `expiry/nodes.rs` still does | Make the load's `--acknowledge` reach its mount, check that it does, add `-shm`, and keep the process again |
| `faults/clients.rs` and `check-black-box` delete a dead mount's `*.writes` | Judged as strictly as before, but **no fault run covers the fix of L600,** which is the default | Say so in `docs/testing.md`. Keep the file on one seat, and require the errors there |
| `faults/clients.rs`: a lazy unmount if the plain one fails | Forced by K40, and only where a write may be lacking. It also hides a mount that is busy for no reason | After a lazy unmount, require a report of a loss |

## Promises

| Change | Verdict | To tighten |
|---|---|---|
| D24, D27: new processes may be refused until a lost lock ends or is acknowledged | Weaker in availability. Forced by L9 | D27 still begins "recovers by itself" |
| D54: servers that have all lost their disks wait for `--trust-store` | Weaker in availability. Forced by L19 | |
| A change in a directory can wait a read lease, and `snapshot create` can fail | Waits that right answers need (U14, U11) | D43 still allows the lag that `semantics.md` now rules out |
| 4,096 ranges of a file, and then `ENOLCK` | States a limit whose error was wrong (P304) | |
| D25, N93, and `EBUSY` from a bare unmount | Stronger | |

## Tests and helpers

| Change | Verdict | To tighten |
|---|---|---|
| `Cluster.expire` also waits for two lines in the logs | Stricter | |
| `expiry_of_one_mount_fails_the_calls_of_another` is inverted | Right: it asserted L48 itself. Its successor also checks a bystander, and the holder after its `close` | |
| `another_writer`, `lose_a_lock`, the orphan in `claim`, and the successor's lock and `drop(held)` in `expiry/` | As strict. Only the set-up changes, as L9 and L48 require | |
| Two tests in `expiry/` acknowledge a lock | Looser, just as D24 and D27 are | Assert that the new program is refused before that |
| `replace_the_machines` and `server_needs_no_disk_for_its_note` trust the store | The first keeps the other defences under test. The second is looser, just as D54 is | |
| Deadlines of 90 s for H427 and W109, in place of 15 s and 6 s | Stricter on the whole, since both were expected to fail | |
| `fails` is gone from cases of K40, L9, L19, L48, P473, U14, W304 and W312 | Stricter | K40's case takes any error for a pass. Require `EBUSY` |
| `a_directorys_sync_waits_for_whoever_may_show_its_old_times` | Stricter: the wait has moved to the change, and is asserted there | |
| `an_unlogged_verdict`, and the `touch` in `long_names.rs` | The assertions are the same. The `touch` avoids the new wait of U14 | |
| `watched` opens the metrics | As strict. A new test covers the default | |
| The latest time is a whole second | As exact, with a limit that is 0.85 s lower (W645) | |
| Unit tests of `lost.rs`, `register.rs` and a pool's quota | Moved or adapted, and as strict | |

## Tests that could fail by chance

Sixteen new or changed cases were each played twice on a crowded machine, and none broke its run. That shows little about rare failures. These risks come from reading.

| Test | Risk | Remedy |
|---|---|---|
| The two cases in `sizes/padding.py` that must pass | They race for 15 s, with reads at the end of a growing file. The open K37 has the same symptom. One also runs its `chmod` at the lowest priority | Trace any failure. Do not loosen them |
| `umount_succeeds_after_a_loss` | It asserts that the freeze came before the write-back. That race is old | Use `lose_appends`, which tries again |
| `lose_a_scene` with `SIGSTOP` | Its second try writes just after `SIGCONT`, and may get `EIO` | Wait until the mount carries on |
| `directory_is_moved_while_a_frozen_rm_has_unanswered_requests` | `stop_once` asserts that `rm` has not ended | Return nothing then |
| `snapshot_after_a_log_has_lost_many` | It deletes a record beside checkpoints, and asserts that `adopt` has one of two outcomes | Return nothing for any refusal |

The last four set-ups have since been changed, and no verdict. The frozen `rm` is repeated until it is stopped midway, as are two like it. The snapshot case waits for a record to delete, and for its servers to end; it still accepts only one kind of refusal. `stopped_in_a_large_file` still asserts that its import of 300 MiB has not ended.

## What was done about it
A lost lock no longer excuses a malformed database or half a transaction. D43 no longer allows a lag, and docs/testing.md says what the fault runs miss.
The other ways to narrow `programs.rs` and `lookups.rs`, their planted histories, and the demand for a report after a lazy unmount are not built.

## The changes from c3f9af34 to 5cc7a219
A second reviewer, who wrote none of them, read the changes of `testing/`, except the additions to `stores/gone_back.py`, and ran none.

| Change | Verdict |
|---|---|
| `stopped_midway`, `lose_a_scene`, `lose_appends` in K40's case, the repeated `--acknowledge`, and P650's wait for a record | As strict. Only set-ups change |
| `is_running` takes no thread for a node | More exact |
| `programs.rs` excuses no damage by a lost lock | Stricter, but with no planted history. A copy that differs is still excused |
| W622's case fails `"sometimes"` | **Looser.** It stands only as an open bug's case, and no longer guards what was fixed |
| K41's `two_inodes_of_one_file_are_both_mapped_for_writing` is deleted | **Less is covered.** If two such mappings can still differ, it should come back as expected to fail |
