# The last checks

No round of `baton-check` had run since keepers became the default. Here each of the 31 ran once, and most of those that failed ran again after their cause had been mended. **No round showed a loss, or a wrong answer other than the open U7.** `scripts/check-promises` as one command on one build has still not passed.

## Method
The rounds had the script's arguments, and ran two at a time on twelve cores of a busy machine, with their stores in memory. The first three ran three at a time on a disk that many builds were using. All 31 take an hour in that way: from one minute for a round of takeovers to eleven for combined faults on RADOS.

| Build | Product | Check |
|---|---|---|
| A | `78ff799d` | The same |
| B | `78ff799d` | With stripes, replacements and copied frames |
| C | `702a3d77` | The same, and it knows which reads by io_uring are uncached |
| D | `97590c81`, which mends H2101, with the mend of H2100 | With all the mends below |

"Kept" allows the open bugs that the judge counts: H25, H67, and U7, which it calls W4.

| Round | Build, seed and verdict | Run again |
|---|---|---|
| `directory-alone-0` | C, 41100: **failed** (H2101) | D, 42200: kept |
| `directory-alone-1` | C, 41101: kept | |
| `directory-alone-2` | C, 41102: **failed** (our load of copies) | D, 42202: **failed** (H2103) |
| `directory-combined-0` | B, 41110: **failed** (H2100) | D, 42210: kept |
| `directory-combined-1` | A, 41111: **failed** (the judge, of a copy in a refusal) | D, 42211: kept |
| `directory-combined-2` | C, 41112: kept | |
| `directory-defaults-0` | A, 41190: **failed** (9 late calls, on the busy disk) | D, 42290: kept |
| `directory-defaults-1` | B, 41191: **failed** (the recorder, of io_uring) | D, 42291: kept |
| `directory-defaults-2` | A, 41192: kept | |
| `directory-extremes-0` | B, 41150: kept | |
| `directory-extremes-1` | B, 41151: **failed** (the recorder, of io_uring) | D, 42251: kept |
| `directory-extremes-2` | B, 41152: kept | |
| `directory-last-0` | B, 41170: kept | |
| `directory-last-1` | B, 41171: kept | |
| `directory-last-2` | A, 41172: **failed** (19 late calls, on the busy disk) | D, 42272: kept |
| `directory-snapshots-0` | C, 41124: kept | |
| `directory-snapshots-1` | C, 41125: **failed** (H2101) | D, 42225: kept |
| `directory-snapshots-2` | A, 41126: kept | |
| `directory-snapshots-3` | C, 41127: **failed** (the check, of drafts) | D, 42227: kept |
| `directory-snapshots-4` | C, 41128: **failed** (the check, of drafts) | D, 42228: kept |
| `directory-takeovers-0` | B, 41120: kept | |
| `directory-takeovers-1` | C, 41121: kept | |
| `directory-takeovers-2` | C, 41122: kept | |
| `directory-unmounts` | B, 41180: kept | |
| `rados-alone-0` | C, 41140: kept | |
| `rados-alone-1` | C, 41141: kept | |
| `rados-combined-0` | A, 41130: **failed** (the judge, of a revoked mount) | Not run |
| `rados-combined-1` | B, 41131: **failed** (H2100) | D, 42231: **failed** (H2104, after ten faults) |
| `rados-extremes-0` | C, 41160: kept | |
| `rados-extremes-1` | C, 41161: kept | |
| `rados-unmounts` | C, 41181: kept | |

`scripts/check-healing` passed on build C: with `--faults replace` on seed 41401 (2,278 frames, 52 replacements, no failed attempt), and with `--rados` on seed 41402 (1,390 frames, 45 faults).

## What was wrong in the product
- [H2100](bugs/H2100-long-pauses-of-a-replacement.md): a replacement parked all calls of its mount for 5 s at a time. It is mended, but for H2102.
- [H2101](bugs/H2101-chown-waits-twice.md): a `chown` waited two read leases for one silent mount. It is mended.
- **H2103 is open.** All connections were reset three times in 3.2 s, while a dead mount still had its holds. Then 33 calls were late, by about 1.4 s, and most ended just over a read lease after the last reset. By our reading each reset gives the dead mount a new read lease in which to be heard. The check notes the three resets as one fault, and the promise might count three. We had no time to prove that, so the judge is unchanged.
- **H2104 is open.** `umount` of the mount in a pid namespace found it busy 61 times in 24 s. Its programs had just been killed, while they waited for the leases of mounts that a power cut had ended. It came once more in three short runs of power cuts and unmounts (seed 42302, with two mounts). We guess that a killed program was still waiting: the check cannot wait for the orphans of a pid namespace. We caught none in the act, so the fault may lie in the check or in the product.

## What was wrong in the check
| Symptom | Cause | Now |
|---|---|---|
| A read by `copy_file_range` waited for the end of a refusal | It truncates and writes a copy, and such a change may have an unknown outcome | It counts as a change. A planted history still condemns one that began later, and any other read |
| A read waited 7.9 s for a revoked mount's buffer | The judge let a revoked mount hold out until 4 s after the fault's note had ended | It does so until its write lease ends. That is stricter for a long fault, and a history is planted for each side. The failed history passes |
| A read by io_uring through a plain descriptor got `EOPNOTSUPP` | The manual allows that for an uncached read beside constant stores. It did not say that a file which is being changed is read uncached. All three such reads ran beside the trial that stores without a pause | The recorder allows it beside that trial only, and the manual says which reads are uncached |
| Blocks were left over after the snapshots had gone | They were drafts of killed writers, which the directory store keeps for ten minutes | The check makes them an hour old, and then demands that they go |
| A copied frame took 4.08 s | It was our new load's own mistake, described below | |

Two rounds had late calls on the busy disk, where a rename took up to 8.7 s with no fault at all. We did not trace those calls one by one.

The earlier causes are gone. No read got the `EIO` of W420, and the power cut no longer idles. The judge took up to 144 s for a round, four fifths of that in one search from the history's beginning. It now looks only around each silence.

## The new mechanisms
| Mechanism | In the check | The planted error | What the check said |
|---|---|---|---|
| Stripes | `--stripes`. The judge is unchanged | A mount does not tell its kernel that a stripe's name has changed | 12 stale answers in 29 s |
| `mount --replace` | The fault `replace-mount`, which excuses nothing | The new process forgets the locks | The load never finished. No rule about locks was broken, so this was noticed only as a hang |
| Copies by the store | Large frames are made by `copy_file_range`, and outlive their source | A copy lacks its last extent | 178 reads of wrong bytes |

The same build with no error planted passed.

**The planted error in copies went unnoticed at first.** The load opened its target for reading and writing, and a mount leaves such a copy to Linux, which reads and writes in many small requests. So builds B and C tested no copy by the store, and nor had any earlier run of this check. The target is now opened only for writing.

The short run of `make test` keeps its old load, since we could not repeat it often enough with the new one. Events, `baton clone` and the times of a striped directory are still not checked here.
