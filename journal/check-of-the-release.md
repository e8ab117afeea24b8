# A check of release 0.2.0, from outside

## The question
Since [the last check](check-of-the-fast-path.md) there are snapshots, `import` and `rm`, packed pages, buffered `mkdir`, caches that outlast a takeover, and a smaller mount. Do [the promises](audit-of-the-promises.md) still hold?
Snapshots add four. One holds all that was synced or closed before it, is of one moment on all shards, never changes, and gives its space back.

The check was made by someone who wrote none of that code, on Linux 7.3, on four cores of a machine whose load was 60 to 330. A round wants six quiet cores, and ours often ran two clusters. We ran no recorded history twice. The release was named at 7b54c586, and the last code that we ran is 167a1d19.

## What we found
No run lost synced data, and no snapshot gave a wrong answer.

| Id | What happened | State |
|---|---|---|
| [W218](bugs/W218-lost-upgrade.md) | After three servers died, old buffered writes undid another client's truncate | Mended by eec1cc2e |
| W219 | Two names were hard links at a first import, and have since become two files of one size and mtime, with different modes. `import --replace` leaves them linked, gives one the wrong mode, and succeeds | Mended by 167a1d19 |
| [H213](bugs/H213-stray-intent.md) | A stray intent of a finished rename held a directory for ever | Mended by 8e309017 |
| H214 | With constant moves and renames and no fault, `snapshot create` failed after 29 s. A round of three minutes got two snapshots | Mended by 7b7b3b1b. A round of five minutes then got 95 |
| | `baton rm` of a local symbolic link into a mount removed the tree that it led to | Mended by 9c9a3460, before any release |

A trial on separate machines found [H215](bugs/H215-write-whose-sleep-is-hidden.md). We could not reproduce it with `ring_pages`, which pointed to that kernel's stacks. So that option is no full stand-in for Linux 6.18.

### Not traced
- **One `EINTR`,** in seed 13008, as a server was killed. The history does not say which call it was. D19 allows that to a ring's write, but nobody else was changing the file. 14,700 more such changes under 17 kills gave none, nor did a thousand that aimed at an old size.
- **One read of bytes that nobody had written as a whole,** in `directory-extremes-1`. It overlapped another mount's store into a mapping, and we take it for half of that store. The history has no bytes. Against constant stores, 51 of 3,229 reads mixed two values, and the last value was right. We left the judge as it is.
- **Late calls,** in 12 rounds. Those that the reports print took up to 8.6 s, for a bound of 4 s. Starved cores explain some: `reset-connections` was late beside another cluster, and in time without it. They may not explain all.
  Twice, with no fault but the load, a read of a log took 9 s. In the case that we read, three mounts' `sendfile`, libaio and io_uring waited together, each append took a second, and the library read the file in a tenth of that.
- **One cluster did not start,** at b8042f92. Our script had hidden its logs.

### Traced since
- **The `EINTR`.** Its client draws its calls from the seed, so we ran it again on a local disk. The first 380 calls were those of the history, and the next was a write by io_uring of 9,000 bytes at 2,832, through a descriptor that it had just opened.
  The file had grown from nothing while it was closed there. An `open` ruled such old sizes out by passing the inode's lock, but waited only 50 ms for that. Holding the mount's threads back gives the same error every time.
  With no other writable handle, no call can have an old size, so there is now no pass. The case is `write_by_io_uring_through_a_new_descriptor_gets_eintr`.
- **The torn read.** A process stored 512 bytes of noise without pause, and another mount read them after each of 10,744 write-backs. 1,183 were whole, 9,561 were the start of one value and the rest of the one before, and none was anything else.
  So a write-back can stop a store halfway, and shows what had been stored. On ext4, 4% of the reads beside such stores are torn. The history has no bytes, so this fits that read and does not prove it.
- **The `EOPNOTSUPP`** of [the last run](#a-last-run-on-an-overloaded-machine), whose history was not kept. On Linux 7.3 the load can get that only for a ring's uncached read, while its process stores into a mapping, which D19 allows.
  The judge took it that a read-only descriptor is cached. It is not if the file had just changed, or was open for reading and writing, when it was opened. Of 20 reads through each kind, 14 and 10 were refused, and none through a cached one.

## Snapshots in `baton-check`
With `--snapshots` the whole load runs in a volume. An operator takes and deletes snapshots under every fault, each mount reads them again and again, and those that are left are read after the final power cut.

We first meant to give snapshots a load of their own, whose state after each step is known. Reading the ordinary load's files is less code, and covers every kind of write. Each answer shows changes that the snapshot holds and changes that it lacks.
Its moment must follow the beginning of the first kind, precede the end of any sync of the second, and lie within the command. A promise is broken when no moment is left, or when two answers to one question differ.
`tests/planted/snapshots.rs` condemns a history for each rule. `scripts/check-promises` has five such rounds. They do not count left-over blocks; our attacks did.

## Recorded histories
### The black box, in its first form
| Seed | Commit | Options | Operations | Faults | Result |
|---|---|---|---:|---:|---|
| 13001 | 397a3a09 | The default | 86,150 | 19 | Kept |
| 13002 | 397a3a09 | `dirsync`, no witnesses | 114,788 | 21 | Kept |
| 13003 | ead91c8a | Only faults of servers | 127,379 | 22 | Kept |
| 13004 | ead91c8a | The default | 97,837 | 16 | Kept |
| 13005 | b8042f92 | The default | 98,123 | 15 | Kept |
| 13006 | 4111e006 | `dirsync`, no witnesses | 94,640 | 17 | Kept |
| 13007 | 94cd575e | The default | 89,859 | 17 | Kept |
| 13008 | 7b7b3b1b | Only faults of servers | 104,755 | 24 | **One call got `EINTR`** |
| 13009 | 2892bf06 | `ring_pages`, TLS, gateways | 83,230 | 18 | Kept |
| 13010 | 2892bf06 | The default | 104,782 | 15 | Kept |
| 13011 | 2892bf06 | Only `wander` and kills, in a copy that logs each kind of call | 40,795 | 17 | Kept |
| 13012 | 7b54c586 | The default | 93,796 | 15 | Kept |
| 13013 | 7b54c586 | `dirsync`, no witnesses | 89,689 | 23 | Kept |
| 13014 | 7b54c586 | The default | 99,000 | 17 | Kept |
| 13015 | 7b54c586 | `ring_pages`, TLS, gateways | 90,832 | 24 | Kept |
| 13016 | 7b54c586 | The default | 87,747 | 20 | Kept |
| 13017 | 167a1d19 | The default | 95,013 | 17 | Kept |

Of its 92 cases of losses and wrong answers, 90 passed at 94cd575e. The two that boot Linux 6.1 did not start, probably because our binary lay where the guest cannot see it. We did not play `testing/cases`, which `make test` does.

### `scripts/check-promises`
**It has still not been run in full, and has not passed.** Of its 42 rounds, 24 ran on seed 130, one at a time and each on the newest code, and 11 passed.

| Round | Commit | Calls | Faults | Result |
|---|---|---:|---:|---|
| `directory-takeovers-0` | 2cdbd350 | 148,713 | 4 | **1 late call** |
| `directory-last-0` | 2cdbd350 | 171,953 | 4 | **5 late calls** |
| `directory-last-1` | 2cdbd350 | 81,890 | 2 | Kept, but for W4 |
| `directory-last-2` | 2cdbd350 | 151,504 | 4 | Kept, but for H25 |
| `directory-extremes-0` | 2cdbd350 | 272,334 | 3 | Kept, but for W4 |
| `directory-extremes-1` | 2cdbd350 | 1,141,280 | 4 | **One torn read** |
| `directory-extremes-2` | d03cd417 | 431,840 | 4 | Kept, but for H25, W4 |
| `directory-unmounts` | d03cd417 | 170,253 | 5 | Kept, but for H25, W4 |
| `rados-unmounts` | d03cd417 | 119,438 | 5 | Kept, but for H25 |
| `rados-extremes-0` | 2842f7b2 | 233,757 | 2 | **27 late calls** |
| `rados-extremes-1` | 2842f7b2 | 307,753 | 3 | **120 late calls** |
| `directory-snapshots-0` | b8042f92 | 309,817 | 12 | Kept, but for H25, H67, W4 |
| `rados-alone-0` | b8042f92 | 151,420 | 7 | **19 late calls** |
| `rados-alone-1` | b8042f92 | 151,656 | 5 | **5 late calls** |
| `directory-alone-0` | ba9dea23 | 747,603 | 20 | **4 late calls** |
| `black-box-defaults-farm` | 94cd575e | 123,616 | 19 | Kept |
| `black-box-options` | 94cd575e | 133,012 | 19 | Kept |
| `black-box-edges-options` | 02274860 | 59,498 | 18 | Kept |
| `directory-defaults-1` | 02274860 | 361,759 | 18 | **1 late call** |
| `directory-snapshots-1` | 7b7b3b1b | 231,738 | 12 | **45 late calls** |
| `directory-snapshots-2` | 7b7b3b1b | 466,654 | 13 | **1 late call** |
| `directory-snapshots-3` | 2892bf06 | 320,043 | 12 | **3 late calls** |
| `directory-snapshots-4` | 7b54c586 | 400,075 | 12 | **14 late calls** |
| `black-box-outages` | 7b54c586 | 33,862 | 15 | Kept |

| Our own round | Commit | What | Result |
|---|---|---|---|
| 13101 | ba9dea23 | Snapshots, no fault | **H214, and the reads of 9 s** |
| 13102 | 94cd575e | `ring_pages`, no fault | **Late calls, and one `EIO`** from a read of a file that others truncate, which looks like H92 |
| 13103, 13104 | 7b7b3b1b | Reset connections, with and without snapshots, beside another cluster | **Late calls** of up to 10 s, and a snapshot that took 4.5 s |
| 13105, 13106 | 7b7b3b1b, 2cdbd350 | Reset connections, with no other cluster | Kept |

### The simulator
We ran 30,000 seeds from 50,000,000, and parts of two further batches. That is far from the 200,000 that we aim for, and none of them ran on the release.

| Seed | Commit | Mode | Cause |
|---|---|---|---|
| 50011421 | 2cdbd350 | `--trees` | The judge did not know that a create was buffered. Mended by cf7dce0d |
| 50012045 | 2cdbd350 | `--gateways` | W218 |
| 50015559 | 2cdbd350 | Plain | H213 |
| 50022578 | d03cd417 | `--slow-store` | W60. Mended by 0581b22d |
| 50026231 | 2842f7b2 | `--snapshots` | The workload deleted a snapshot before its creation had returned. Mended by ee6ea074 |
| 50032083 | 94cd575e | `--trees` | The judge let a lost rename vouch for its file. Mended by 3140fb37 |
| 50033001 | 94cd575e | `--trees` | The audit took a leaf that was being written for one left behind. **Not mended** |

## Attacks
Faults here are moves three times a second, and a server that is killed, stopped or paused every few seconds. All of these held, but for what is listed above.

| Commit | What |
|---|---|
| b8042f92, ba9dea23 | Random calls on three mounts and a tmpfs, with snapshots in between, each compared with the tmpfs of its time. Again after `gc`, a crash and `rm -rf`. No block was left once all were deleted. The second under faults |
| b8042f92 | Snapshots of 6,000 names and of 30,000 scattered writes, around truncates, punches, a move and open files without names |
| ba9dea23 | `cp`, `rsync`, `tar`, `git`, SQLite, mappings and io_uring on a snapshot, with modes, ACLs and setuid. Twenty ways to change it all failed. But `access` says that root may write there |
| 4111e006 | Real programs on two mounts, under faults, while snapshots come and go |
| 4111e006, 2892bf06 | A volume of level 14, upgraded and then given snapshots |
| 2842f7b2, 2892bf06 | A store of e4e4725c after a crash: opened, written, given back, upgraded and crashed again. One of 799bf1cb too, at the first |
| ead91c8a, 2892bf06, 167a1d19 | An import of every kind of file, killed four times and under faults, compared by `rsync`. Then `baton rm` under open files |
| 2842f7b2 | Runs of `mkdir` with other calls at once behind them, also under faults. Three mounts race for 4,000 directories. Seven ways to sync a tree or not, and then the death of everything. Random calls against a tmpfs |
| 5c367eeb | Files change, also with their size and time kept, while a takeover has other mounts' caches on the shelf. Cold mounts walk trees that change, under faults |

**Not attacked:** `baton forget`, schedules, socket threads with thousands of clients, the sweep's marks, S3, mixed releases in one cluster, and older kernels.

## The changed tests
We read every change from 397a3a09 to the release that removes or alters a line of a test, and every change of a judge. We read few of the new tests. Nobody has reviewed our own changes of `testing/check`.

| Commit | Verdict |
|---|---|
| cf7dce0d | The simulator's judge took the client's word that any kind of call was buffered. e382289e narrowed that again |
| 989c8fe0 | A story of a full store lost its second half. 69cbc0f3 put it back |
| 43d2ece5 | Weaker: nothing demands any more that a snapshot on a calm cluster reports no unflushed writer. Its contents are now judged instead |
| 3140fb37 | A little weaker than it need be: it goes by the old name, and not by the file that has it |
| 90d9bec4, 7b7b3b1b | A workload's trees have other sizes, and the last audit of snapshots waits longer for heads to go |
| ac20e77f, 94cd575e | Tests went with their code |
| 2aef9025, 56ed2e5f, c0ce4128 | Stricter. A cut-off server excuses no client, the tests of expiry run with the default options, and a dead writer's block must go unasked |

All others are as strict.

## Our own mistakes
- We reported W218 at once and did not ask again. The report had gone astray, and the bug stayed open for an hour while speed work went on.
- Our first round with snapshots passed, with two snapshots. Every failed command had met some fault, which excused it. Only a round without faults showed H214.
- One attack read a FIFO and hung, and two counted the anchors as blocks that were left over.

## A last run, on an overloaded machine
This was added afterwards, by one of the release's authors. `JOBS=7 scripts/check-promises DIR 137` ran at 167a1d19 on 32 cores. That is too many at once: the load was about 500. **19 of 42 rounds passed and 22 failed, and 1 had not ended.**
Most failed only by late calls, which prove little there. These others are **not traced**:

| Round | What happened |
|---|---|
| `directory-defaults-1` | [W220](bugs/W220-empty-read-after-an-append.md) |
| `black-box-edges-options`, `black-box-options-farm` | **W221.** 15 and 33 reads or `stat`s of a growing file gave less than a `read` on another mount had shown, by 80 bytes in those that are printed. That mount had just been cut off, or made deaf. Both rounds have `dirsync`, TLS, gateways and no witnesses. In the first it was the writer, and the file ended at its full size. So it had probably read its own buffered bytes. To try: let a writer's read that finds a buffered end [show the size](shown-sizes.md), as its `fstat` does |
| `rados-combined-0` | Under moves and faults, `fsck` said once that no shard owned a subtree. At the end it found all sound, so we take that for a false alarm, against D61 |
| `directory-extremes-2` | At least three calls got an `EOPNOTSUPP` that the judge did not excuse |
