# A check of release 0.2.1, from outside

## The question
[The check of 0.2.0](check-of-the-release.md) left two wrong answers untraced, counted no left-over blocks, and never passed `scripts/check-promises` in full. Do [the promises](audit-of-the-promises.md) hold now?

The check was made by someone who wrote none of the product's code, on Linux 7.3. We ran no round twice with one seed.

## What we found
| Id | What happened | State |
|---|---|---|
| L205 | On 0.2.0, the cause of [W220](bugs/W220-empty-read-after-an-append.md) **loses synced data.** A plain append and `fsync` read back as nothing, and the next append overwrote it for every mount. That hit nine files in 8 s. The mount was browsing directories, and one of its calls was waiting for a frozen writer | Fixed by 24c0b7b2. Its case fails on 0.2.0, and passed 20 times of 20 afterwards |
| W222 | `link` gave `ENOENT` for a file that had a name, just after its mount had removed a link that another had made | **Open.** Seen once. [W13](bugs/W13-link-gives-enoent.md) has a cause, found by reading |
| W223 | What is left of W221. On a full store a writer's read shows its buffered end, the writer is cut off, and another client's `stat` then gives the old size. Someone else found it in the simulator, with `--gateways` 60017734 at d011bd04 | **Open.** We did not try it through mounts |
| H224 | All servers died, and a mount expired because its hold was lost with them. A mapping that had last stored 9 s before then got `SIGBUS` for a read. The manual allows that, but the black box does not know of such an expiry | Open. We left the judge as it is |
| H225 | A writer died just after a `stat` had shown its buffered size. Every path through that file's directory then waited for its write lease, on the mounts that renamed there. We take it that a lookup waits with the directory's lock shared, and a rename queues behind it | Open. Inferred from one history, and not reproduced |

## Changes of the check
The third and fourth make a judge accept histories that it had wrongly condemned. Someone else reviewed each.

| Change | Why | What is still condemned |
|---|---|---|
| `LongAppend` keeps its file, and records its means, the next read, the size and what a new descriptor finds | W220's history could not tell lost from missed | The same |
| A round with snapshots counts left-over blocks | [Below](#left-over-blocks) | More than before |
| Each system call that follows a log has its own bound | `sendfile` and its like go on until a call gives nothing, so they chase a log that grows. A whole chase was timed as one call | Any one call over the bound |
| The black box leaves out the time that a lookup spends behind a `link` | Linux locks the new name's directory, and then waits for the file. That the link was into that directory is inferred, since it was not recorded then | Another mount, another directory, a later link, or a call by descriptor |

We wrote two further excuses and left them out, since their review found that they loosen the judge. One was for a listing of `.snapshot` that fails while a deletion is stuck in a full store. The other was for a read that finds half of a mapping's store, and would have passed a stale page too.
Nor did we widen the excuse for `EOPNOTSUPP` from a ring's read, since the check cannot tell which read-only descriptors are uncached.

`kill_client` must reap a seat's load before its mount. Otherwise a mount in a pid namespace cannot end, and its kill takes 120 s. The rounds of seed 141 had that order, by a patch of two lines that is **not in the tree.**

### Left-over blocks
`fsck` and `gc` go by the product's own idea of garbage, so neither can be the judge. After the last power cut and the last reading of each snapshot, a round now runs `gc`, deletes all snapshots and empties every file. The store's own listing must then have no block, with no further `gc`. `fsck --deep` must miss no block after each step.
The files are emptied and not removed, because a removal could take along what a snapshot had failed to give back.

| Planted, by a wrapper around `baton` | Verdict |
|---|---|
| A copy of one block under a new number | "1 of 150 blocks are left over", with its name |
| A `snapshot delete` that succeeds and does nothing | "17 of 136 blocks are left over" |

A review found the judge of snapshots lenient in five ways, which remain. It allows `create` 4 s and not one, does not record `unflushed`, reads no modes or owners, accepts a hole in any file that is ever truncated, and skips the renames of a survey that was cut short.

## Recorded histories
"Load" is that of the whole machine, which has 32 cores, as the round ended.

### `scripts/check-promises` at the end, seed 141
**It has not run in full on one commit, and has not passed.** Up to five rounds ran side by side. The black boxes, `directory-defaults-0` and `directory-takeovers-2` had four cores, and the others seven. 12 rounds ran, and 12 passed.

| Round | Commit | Load | Calls | Faults | Result |
|---|---|---:|---:|---:|---|
| `black-box-defaults` | c3d23331 | 381 | 120,646 | 22 | Kept |
| `black-box-edges` | c3d23331 | 56 | 95,758 | 14 | Kept |
| `black-box-edges-options` | c3d23331 | 143 | 97,476 | 24 | Kept |
| `black-box-locks` | c3d23331 | 15 | 22,735 | 15 | Kept |
| `black-box-neglect` | c3d23331 | 216 | 70,908 | 16 | Kept |
| `black-box-options` | c3d23331 | 100 | 135,315 | 24 | Kept |
| `black-box-rivals` | c3d23331 | 35 | 114,024 | 17 | Kept |
| `black-box-rivals-options` | c3d23331 | 20 | 98,301 | 16 | Kept |
| `directory-alone-0` | c3d23331 | 338 | 1,095,590 | 20 | Kept, but for H25, W4 |
| `directory-defaults-0` | c3d23331 | 392 | 374,763 | 18 | Kept, but for W4 |
| `directory-extremes-1` | c3d23331 | 431 | 717,792 | 4 | Kept, but for W4 |
| `directory-takeovers-2` | c3d23331 | 377 | 120,141 | 4 | Kept, but for W4 |

These were stopped for lack of time, with no verdict: `rados-combined-0`, `rados-combined-1`, `directory-alone-1`.
These 13 of the 42 have no verdict with either seed: `directory-alone-1`, `directory-alone-2`, `rados-combined-1`, `directory-combined-1`, `directory-combined-2`, `directory-defaults-2`, `directory-snapshots-3`, `directory-snapshots-4`, `rados-alone-0`, `rados-alone-1`, `rados-extremes-0`, `directory-extremes-0`, `rados-unmounts`.
A later change of `SEEK_HOLE` is in none of our runs.

### `scripts/check-promises` while the code changed, seed 140
These had four cores, which a round keeps wholly busy, beside other people's builds and at times our own attacks. A round wants six quiet ones, so their late calls prove little. 26 rounds ran, and 15 passed.

| Round | Commit | Load | Calls | Faults | Result |
|---|---|---:|---:|---:|---|
| `directory-snapshots-1` | becbc95f | 125 | 202,894 | 12 | **8 late calls** |
| `directory-extremes-2` | becbc95f | 161 | 257,682 | 4 | **49 late calls** |
| `rados-extremes-1` | becbc95f | 112 | 237,659 | 3 | **800 late calls** |
| `black-box-defaults` | 958d8bb1 | 123 | 117,614 | 17 | Kept |
| `directory-last-0` | 0925b13e | 100 | 113,444 | 4 | Kept |
| `black-box-locks` | 0925b13e | 170 | 16,908 | 14 | Kept |
| `black-box-edges-options` | 0925b13e | 182 | 132,224 | 20 | Kept |
| `black-box-options-farm` | 0925b13e | 213 | 127,722 | 23 | Kept |
| `black-box-rivals` | 0925b13e | 134 | 79,046 | 19 | Kept |
| `black-box-neglect` | 0925b13e | 104 | 74,016 | 15 | Kept |
| `black-box-edges` | 0925b13e | 197 | 73,930 | 22 | **1 late call, behind a `link`** |
| `black-box-outages` | 0925b13e | 204 | 31,192 | 16 | Kept |
| `directory-extremes-1` | 0925b13e | 96 | 964,376 | 4 | **303 late calls** |
| `black-box-defaults-farm` | c129280d | 112 | 90,729 | 21 | **W222** |
| `black-box-rivals-options` | c129280d | 109 | 51,611 | 11 | Kept |
| `directory-takeovers-0` | c129280d | 110 | 130,103 | 4 | **1 late call** |
| `directory-defaults-1` | d011bd04 | 119 | 373,718 | 18 | Kept, but for H25, W4 |
| `directory-takeovers-1` | d011bd04 | 90 | 144,589 | 4 | Kept, but for W4 |
| `directory-snapshots-0` | d011bd04 | 153 | 216,160 | 12 | **1 `ENOSPC`, behind a stuck deletion** |
| `directory-unmounts` | d011bd04 | 132 | 153,213 | 5 | Kept, but for H25 |
| `black-box-options` | d011bd04 | 147 | 98,230 | 15 | Kept |
| `directory-last-2` | d011bd04 | 157 | 114,913 | 4 | **52 late calls: H225** |
| `directory-snapshots-2` | ca383553 | 47 | 530,184 | 13 | **4 late calls** |
| `directory-combined-0` | ca383553 | 95 | 424,076 | 20 | Kept, but for H25, W4 |
| `rados-combined-0` | ca383553 | 226 | 360,937 | 33 | **651 late calls** |
| `directory-last-1` | 038591b8 | 178 | 57,961 | 2 | Kept, but for W4 |

### The black box, in its first form
| Seed | Commit | Options | Operations | Faults | Result |
|---|---|---|---:|---:|---|
| 14001 | becbc95f | The default | 73,280 | 16 | Kept |
| 14002 | becbc95f | `dirsync`, no witnesses | 95,021 | 18 | Kept |
| 14003 | c129280d | The default | 61,013 | 16 | **H224** |
| 14051 | d011bd04 | Only links, in our newer copy | 21,146 | 20 | Kept |
| 14004 | ca383553 | The default | 90,725 | 19 | Kept |
| 14005 | 038591b8 | `dirsync`, no witnesses | 63,031 | 16 | Kept |

## Attacks
| Commit | What | Result |
|---|---|---|
| becbc95f, 0925b13e | Random calls, spread so thinly over a large tree that directories are guessed and given back, against a tmpfs. Other calls wait for a frozen mount | Found W220 within a minute on 0.2.0. Held after the fix |
| d011bd04 | The same with one server and one mount of 0.2.0, under moves, kills and pauses. A server that was killed came back as the new build | Held |
| 0925b13e | A mount reads its own kept writes on a full store, which W221's fix now tries to commit | Held |
| d011bd04 | 310 rounds of links beside reads and writes, with and without an eviction | Did not bring W222 back |

**Not attacked:** the recall of idle capabilities before a move, the pacing of notices to over 128 clients, the daily sweep, S3, and older kernels. Of `testing/cases` we played only L205 and W221; `make test` plays them all. We ran no seeds of the simulator.

We read [the argument](cached-writes.md#whether-that-guess-can-go) that no rule can end K11's guess while a request carries several pages, and found no flaw. We tried no experiment against it.

## The changed tests
We read every change from becbc95f to 91854076 that removes or alters a line of a test, and every change of a judge. We read few of the new tests.

| Commit | Verdict |
|---|---|
| 0925b13e | Stricter: in the simulator, a size that a read has shown binds others |
| a61b56e8 | As strict. A leaf must still be unlisted a second later, and only a sweep could remove it |
| c4fcda62 | The test of backups moved to the recipes |
| c441d15f, 038591b8 | H92's cases were expected to pass, and may fail again, as before |

All others are as strict, or stricter.

W221's first fix needed both judges to let a reader wait a write lease where it had waited a read lease. We declined, and [the fix](bugs/W221-size-that-a-read-has-shown.md) commits instead.

## Our own mistakes
- Our first two tries at W220 listed the parent of the guessed directory, and waited only 5 s for it to become quiet. Neither brought it back.
- Several rounds had a fault of exactly 120 s before we asked why.
- We ran a round on RADOS and a build beside the whole test suite, whose short check then had seven late calls.
- Our attack on W221's fix filled the store, but cut nobody off, and so missed W223.
- We started the last rounds eight minutes late.
