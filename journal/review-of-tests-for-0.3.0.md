# Review of the tests and judges that changed for 0.3.0

A test may be replaced only by one that is as strict, and somebody else must check that. This is that check, by a model that wrote none of these changes. It compares `856aff51` with the tree just before the release.
It was made by reading the differences. Only L666's case and the self-test of `check-black-box` were run for it. Unit tests inside the crates, and the tests of keepers, were not reviewed.

The verdicts are **as strict**, **looser by decision**, where the product's rule was changed on purpose and the test follows it, and **too loose**.

## Too loose

| Test or judge | Why | State |
|---|---|---|
| L666's case | It was deleted without a word, and was the bug's only case. Its scenario still exists under the new rule for lost locks | Put back unchanged. It passes |
| The simulator's `check/progress.rs` | Any sync of a mount that shares its machine may take two write leases more, even if no neighbour has written or met a fault. It should need a neighbour's unsynced write. Seeds without shared machines keep the old bound | Mended, with planted histories. It needs such a write, to the file that is synced |
| The simulator's `check/losses.rs` | `Lost` from a rename is excused by a neighbour's unsynced write to any file, though only the renamed file or tree should count | Mended, with planted histories. The file or its birthplace must have been, at some time, at or below the name that is renamed |
| `baton-check`'s `may_be_undecided` | The decision that an undecided change waits (U16) allows the first half. But any other fault at the call's start, however far from it, excuses the whole refusal. It has no planted history, and its author did not run it | Mended, with planted histories. The fault must strike servers, the store, or the caller's own links or process. No real history has been judged by it yet |
| `scripts/test-kernels` | Under 6.1, the pattern `mapping` also skips tests that map only for reading. The short suite of mounts has moved to 6.12, so `make test` tries 6.1 only by its cases and the tests of FUSE | Open |

## Looser by decision

| Test or judge | The decision | Remark |
|---|---|---|
| `baton-check`: a read may fail while a sync may; an appender's sync does not vouch for what was lost before its open | Nobody copies an incomplete file, and an appender carries on | Each has planted histories for both sides |
| `baton-check` acknowledges the counter's file and SQLite's `-shm`; `sqlite_recovers_after_a_loss` acknowledges too | The same | They acknowledge whether or not anything was lost, so they cannot see a false record. **SQLite on the losing machine needs an operator even after another machine has recovered the database,** as D27 says |
| `expiry`: a newer mapping's `msync` succeeds after the successor's rewrite | Anybody's truncate ends a loss | The older mapping must still fail |
| Bystanders of a lost exclusive lock are refused, and other cases take shared locks | One rule for lost locks | The inverted cases ask for the refusal and for its end |
| W443's case and the test of an eviction use a write; `FreeLocks` frees nothing | An evicted lock lasts until its holder has heard (L668) | The story checks both "no sooner" and "then" |
| Cases of writes through the page cache, of `loose_mappings`, K10's stores and P423 are deleted | That path is gone | Each twin's plain case remains. K10's case also tries `O_DIRECT` and the old options |
| Calls of a ring may give `EOPNOTSUPP`; Node.js and fio skip io_uring there | The same | The cases check the kernel, and that nothing changed. `io_paths` accepts it on any kernel, so on most it tries no ring's write |
| K41's cases and `expiry/nodes.rs` accept `ESTALE` | An old inode is not opened | Whatever does open must still be coherent |
| Two cases of the gate count `sendfile` and not `pread` | A `read` always asks for attributes | No test bounds that cost |
| Stories and cases in which a change failed at the start of a refusal let it wait, or kill its caller | U16 | Later changes must still fail in time, and an early one's result must be true |
| `fsck` beside a writer may exit with 3 | A command concludes nothing from silence (W1211) | Only for that volume's usage, and it must be sound when quiet |
| Two cases of W109's rechecks are deleted | Damage is reported as a dated event | The new case checks the date and `/health` |
| Four tests of `anchor/ID` are deleted, and a head that was written in a hurry may give `EIO` | The log counts heads (L19) | That story had demanded the file. It still forbids a wrong answer |
| The simulator's audit waits 120 s for background jobs, not 1 s, and does not ask for no dirty bytes | The judge was wrong (U892): no promise bounds that work | A job that never ends is still caught. One that is merely slow is not |

## As strict, or stricter

- The kernel's model: threads may be a whole lease late, and the excuse for starved ones is gone. One sabotage replaces another. No sabotage covers a silent deputy.
- K24's four cases, W90's two forced unmounts, W622, W312 and W403, and every case that has lost its `fails`. H893's test must pass.
- `baton-check`'s excuse for a lost lock of SQLite, which needs a call under way. A restarted mount's new `--machine` stands for the removed file in `/run`.
- The simulator's `check/file.rs`, where neighbours' syncs and reads vouch too.
- The recipes, which also keep the old script. L644's replacement, which tries seven ways to copy.
- Cases that moved to another kernel or file, `Removed` for `Done`, the waits for a filled head, and `accept-older` for a deleted anchor. Two stories of rights ignore which success it was, and still compare errors.
- One case of a dead mount's lock repeats a call that gave `ENOMEM`, and then demands the same.

## The black-box judge of inherited losses

An earlier review had set five demands for `testing/black_box/inheritance.py`. Its self-test judged 91 of 91 histories rightly.

| It must | Verdict |
|---|---|
| Excuse no file that an `O_SYNC` write, a locked section, a publishing rename or `syncfs` has covered | Met, but for a file that was mapped for writing. That was excused for the mount's whole life, even once it was closed. It is mended, [as below](#later-changes) |
| Count only writes of data since the last acknowledgement | Met |
| Excuse only the `fsync` of a section | Looser by decision: also its read, since an incomplete file cannot be read. Its lock, write and unlock are not excused |
| Condemn an error for a file that the audit finds whole | Met for growing files and logs. The audit cannot tell for other files, and mapped ones skip this |
| Have a planted history for each | Met |

Its new rule against vouching covers `syncfs`, `fsync` and reads, but not `link` or `rename`, which only the cases try. An operator acknowledges some seconds after each restart, so it does not show that a node heals by itself.

## Later changes

A second review read the commits from "Record a loss at once, though the hold must keep its locks" to "List what 0.3.0 fixes and changes, and the bugs that are open". It ran none of their cases, and not the black box.
Its reviewer also mended the three judges above, so nobody else has checked those repairs. Each only narrows an excuse.
With them, the simulator's stories of random seeds pass. So do 300 new seeds from 31000, both plain and with `--keepers`, and 280 with `--snapshots`.
The batch of seeds 31160 to 31179 with `--snapshots` was cut off twice on a busy machine, after 60 s and 95 s, and has no verdict. Another batch of twenty needed 164 s, and passed.

| Change | Verdict | Remark |
|---|---|---|
| The keepers' campaign lets a repaired log fail to serve | **Too loose**, and open | After a rollback it excuses any missing run or trimmed index, even if the repair itself caused that. It should demand that the older store lacked the run, or that its deletion was under way. Seeds 669 and 29203 were not traced, so a repair can report success and leave a shard that cannot start, for a reason that is only presumed. The judge of lost answers is unchanged |
| H1305's case | Looser by decision | It had demanded three good syncs, and now demands `EIO` after `lseek`. So it passes by pinning the half of the bug that is open, and no test of that half is expected to fail. The README says so |
| The black box counts time without enough keepers as an outage | Looser by decision | It is the U of the manual's bound, and one keeper of three excuses nothing. But the manual also says that running shards go on through the store, and this judge would not see one that stalls. A restarted keeper counts as behind until the next fault begins or ends, which can be later than meant. It has no planted history |
| The black box counts W1302 | Looser by decision | It needs `EIO` or `EFAULT`, before the operator's visit, for a file that the dead mount had read through a writable descriptor that was still open. It has no planted history, and one such file covers every failed `syncfs` of that mount |
| "Judge inherited losses in the black box" | Stricter | A mapped file is excused only until its recorder has used a newer descriptor for two seconds, and `fsync` may not vouch. Each has a planted history. A copy of a mapping that an append overtakes may show the old padding, but only from the old size, within one page and during that append |
| The planted history of "End two waits that the fix of U16 had made endless" | Looser by decision | An early change may wait for the store, while a later one and one that outlasts the refusal are caught. "Early" is a read lease and two seconds, which is more than the manual gives. Its rule for the reserve is stricter, and now has a history too |
| L1's case of expiries reads through a fourth mount | Looser by decision | Only after an error, and only where writes may be lost. The bytes are judged as before. It accepts any error, and no longer shows that a mount comes to read the file again |
| `handoff` expects `EIO` on the losing mount | Looser by decision | Nobody reads an incomplete file. The other mount must still show the right bytes |
| A dead mount's neighbour has ten seconds to refuse changes | **Too loose**, and open | The case had asked before the process had ended, so a wait is right. But its write lease is six seconds, so it accepts a refusal that begins only after the lock has gone. It should wait for the process's last thread, or for less than half a lease |
| The story of a dead predecessor breaks its links, and records an eviction | As strict | The kernel does the first, and the next mount the second. Its bounds are unchanged |
| W105's node has a `--machine` of its own | As strict | It only lets the other mount read the file's length. Both demands remain |
| "Let a case see that a server has ended at once" | As strict | A child that has been reaped has ended, and the log is still judged |
| The cases of U28 and L1309, L644's further copier, the wait in `healing.py`, the new cases, and each `fails` that is gone | As strict, or stricter | |

The product code of "End two waits that the fix of U16 had made endless" shows no fault on reading.
A change that waits unaccepted is woken by the log's next answer, or is dropped once the refusal is believed. Repeats of accepted changes are answered before that wait, and wire 18 is sent `Void`.
Only a stand-in sends `VoidWithoutLog`, and the client takes the change for void only if it went by one link. Otherwise the caller gets `EIO` for a change that may show later, which is the open rest of U16, and has no test.
