# Review of the tests and judges that changed for 0.3.0

A test may be replaced only by one that is as strict, and somebody else must check that. This is that check, by a model that wrote none of these changes. It compares `856aff51` with the tree just before the release.
It was made by reading the differences. Only L666's case and the self-test of `check-black-box` were run for it. Unit tests inside the crates, and the tests of keepers, were not reviewed.

The verdicts are **as strict**, **looser by decision**, where the product's rule was changed on purpose and the test follows it, and **too loose**.

## Too loose

| Test or judge | Why | State |
|---|---|---|
| L666's case | It was deleted without a word, and was the bug's only case. Its scenario still exists under the new rule for lost locks | Put back unchanged. It passes |
| The simulator's `check/progress.rs` | Any sync of a mount that shares its machine may take two write leases more, even if no neighbour has written or met a fault. It should need a neighbour's unsynced write. Seeds without shared machines keep the old bound | Open |
| The simulator's `check/losses.rs` | `Lost` from a rename is excused by a neighbour's unsynced write to any file, though only the renamed file or tree should count | Open |
| `baton-check`'s `may_be_undecided` | The decision that an undecided change waits (U16) allows the first half. But any other fault at the call's start, however far from it, excuses the whole refusal. It has no planted history, and its author did not run it | Open |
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
| Excuse no file that an `O_SYNC` write, a locked section, a publishing rename or `syncfs` has covered | Met, but for a file that was mapped for writing. That is excused for the mount's whole life, even once it is closed, which is **too loose** |
| Count only writes of data since the last acknowledgement | Met |
| Excuse only the `fsync` of a section | Looser by decision: also its read, since an incomplete file cannot be read. Its lock, write and unlock are not excused |
| Condemn an error for a file that the audit finds whole | Met for growing files and logs. The audit cannot tell for other files, and mapped ones skip this |
| Have a planted history for each | Met |

Its new rule against vouching covers `syncfs` and reads, but not `fsync`, `link` or `rename`, which only the cases try. An operator acknowledges some seconds after each restart, so it does not show that a node heals by itself.
