# A check of the mount's rules, from outside

## The question
The read gate, the rules for callers, rings and renames, the frozen format and the records of losses all came in at once. Do [the promises](audit-of-the-promises.md) still hold in plain use and under ordinary faults?
The check was made by someone who wrote none of that code, on Linux 7.3, on a machine with a load of 70 to 250 on 32 cores. `-o ring_pages` stood in for the handles of Linux 6.18. `e4e4725c` told regressions from old bugs.

## What broke
| Id | Promise | What happens | At `e4e4725c` | Found by |
|---|---|---|---|---|
| L204 | D9, D28, D39 | With `ring_pages`, a `write` that fails discards earlier stores into a mapping, and syncs succeed | Has no such option | Seed 9109 |
| W214 | B3 | On a mount that is cut off or frozen, a mapping gets `SIGBUS` in a page that another mount has appended and synced | Waits, and shows the bytes | Seed 9102 |
| K11 | Wider than listed | With `ring_pages`, a plain `read` too can show a running `write` of its own mount, and then the old bytes | Has no such option | Seeds 9109, 9112 |
| W213 | Wider than listed | A descriptor from before an `execve` could write to the running program, which printed the new string | `execve` gives `ETXTBSY` | By hand |
| W215 | The manual's `ESTALE` | Reading an open file that was removed while its mount was expired gives `EPERM` | `ESTALE` | By hand |

`ad980670` has since changed W213. No run below has that commit, or any later one.

### L204: a failed write takes stores with it
In seed 9109 the store was full. A program stored version 109 into its mapping, its `O_SYNC` write of 110 to the same bytes got `ENOSPC`, and its reads then gave 108. It takes no race:

1. Mount with `-o ring_pages`, sync a file of two pages, map it shared, and fill the store.
2. Store into the second page and `msync`, which gives `ENOSPC`. The mount now keeps writes, so each `write` gives its own result.
3. Fill the first page with stores, and `pwrite` over some of them. That gives `ENOSPC`.
4. Make room. `fsync` and `msync` both succeed.

| Handles | The failed write | Of the page's 4,096 stored bytes, another mount reads |
|---|---|---|
| `ring_pages` | 100 bytes | 3,996, and 100 old ones |
| `ring_pages` | The whole page | None |
| This kernel's own | 100 bytes | All |

A loop of such stores and writes lost 19 of 19 with `ring_pages`, and none without. The likely cause, which we have not traced: Linux copies a cached write into the dirty page before it sends it, so the stores are gone before the mount can refuse.
If so, any error of such a write would do, but we tried only `ENOSPC`. We did not run it on a real 6.18.

### W214: a fault passes no gate
A fault beyond the kernel's size ends in `SIGBUS` without a request. The invented size used to make it fetch the page and wait, and the gate that replaced that size holds up only calls.
In seed 9102 the first two pages waited 1.5 s for the cut to end, and the third failed. By hand it fails every time: cut off with a descriptor of either kind, or frozen. An `fstat` before the touch makes it wait. `sizes/mapped_ends.py` has the case.

### K11 by `read`
In seed 9112 two servers were killed, and an `O_SYNC` write took 1.8 s. Its own mount's `read` gave the new version twice, and the old one 0.13 s before the write returned. In seed 9109 reads showed writes that then failed with `ENOSPC`.

## Recorded histories
Each run records what clients on three mounts send and get for 90 s, under moves and up to two faults at once, and judges the record. It is the check that was written without sight of the code. No seed was run twice. All three failures are the product's.

| Seed | Commit | Options | Operations | Moves | Faults | Result |
|---|---|---|---|---|---|---|
| 9101 | `e111e89a` | Default | 87,191 | 209 | 18 | Kept |
| 9102 | `e111e89a` | Witnesses, `buffer_names` | 97,149 | 183 | 22 | **Broken:** W214, once |
| 9103 | `e111e89a` | `ring_pages` | 118,371 | 206 | 18 | Kept |
| 9104 | `e111e89a` | Default | 89,298 | 251 | 21 | Kept |
| 9105 | `e111e89a` | Witnesses, `buffer_names` | 70,016 | 149 | 15 | Kept |
| 9106 | `e111e89a` | `ring_pages` | 78,609 | 259 | 17 | Kept |
| 9107 | `e111e89a` | Default | 87,845 | 234 | 18 | Kept |
| 9108 | `8b46f289` | Witnesses, `buffer_names` | 126,200 | 249 | 14 | Kept |
| 9109 | `8b46f289` | `ring_pages` | 83,951 | 232 | 16 | **Broken:** 4 reads lacked a store (L204), and 46 went back (K11). We traced the first few of each |
| 9110 | `8b46f289` | Default | 160,808 | 193 | 19 | Kept |
| 9111 | `8b46f289` | Witnesses, `buffer_names` | 112,582 | 241 | 19 | Kept |
| 9112 | `8b46f289` | `ring_pages` | 105,196 | 193 | 25 | **Broken:** K11, once |
| 9113 | `8b46f289` | Default | 113,968 | 333 | 16 | Kept |

## The cases of old losses and wrong answers
Of 92 independent cases, 90 passed at `e111e89a`. Those of L3 and L15 could not start, because we had put the binary where the emulated Linux 6.1 does not see it. With the binary moved, both passed.

## Plain use
These ran at `40733239` or `4fe1dbf0`, and the upgrade and the witnesses again at `8b46f289`. Faults here are a killed or paused server, a frozen mount, and moves. All held, but for W213 and W215.

| What | Also with `ring_pages` |
|---|---|
| `cp`, `rsync`, `tar`, `git`, `gcc`, SQLite, Node.js and `fio` across two mounts, calm and under faults. Also with witnesses and `buffer_names` | Yes |
| Four SQLite writers under faults: every confirmed row is there once | Yes |
| Writing a program or script and running it at once, on the same mount and on another, some 1,800 times | Yes |
| `sendfile`, `copy_file_range`, `cp` and `cat` of a growing file, calm or under faults | Yes |
| A copy that waits at the gate and is signalled, stopped, killed, in a container or another user's. Under `strace` it gets the documented `EPERM` | Yes |
| 1,500 threads at the gate at once | No |
| Random writes, truncates, punches, stores and reads of every kind on two mounts, against a model. Four writers in one page | Yes |
| Racing `mkdir`, `rmdir` and `rename` between two shards. Also with witnesses and `buffer_names` | Yes |
| A working directory that is moved 150 times | No |
| Bind mounts, pid and user namespaces, overlayfs and a loop device on top, `umount` right after a read, remounts, a killed watchdog | No |
| A store of `e4e4725c` after a crash: opened, written, given back to the old release, raised by `baton upgrade` under load, and then refused by the old one | No |
| `baton witnesses on` and `off` under load and faults, and all servers killed right after `off` | No |
| `baton losses` and `status` after a killed mount, a restart of all servers and a rename | No |
| A credential renewed before and after its expiry, with a lock held. Read-only and root-squashed mounts at the gate | No |

Four writers in one page, two on each mount, made 734 writes in 8 s with `ring_pages`, and 10,794 without; `e4e4725c` made 11,874. That is one run each, on a busy machine.

## Our own mistakes
- The first runs gave `baton move`, `fsck` and `mount` wrong arguments. So the first runs under faults had no moves, and the first race had one shard. With the default options, only the SQLite writers, the witnesses and the recorded histories had moves under faults.
- One script hung, because the process that was to wake a frozen mount had inherited a descriptor of it.
- We took it for a bug that `status` did not name a dead mount's file. It does so after a write lease, as the manual says.

## What we learned
The three faults that matter most came from random histories, and none from a script: each needs a mapping and a fault together. Two need the handles of 6.18, which this kernel gets only by an option. So `ring_pages` with a full store belongs in the regular checks.

## The last code
These ran once each at `7c45244a`, all at the same time, on cores of their own.

| Seed | Options | Operations | Moves | Faults | Result |
|---|---|---|---|---|---|
| 9201 | Default | 115,850 | 265 | 20 | Kept. The check conceded one early end of file, in a read that Linux answered for a mount that was cut off |
| 9202 | Default | 76,482 | 247 | 15 | Kept |
| 9203 | Witnesses, `buffer_names` | 84,948 | 224 | 16 | Kept |
| 9204 | Witnesses, `buffer_names` | 116,513 | 239 | 16 | Kept |

All 92 independent cases of old losses and wrong answers passed, those of L3 and L15 under Linux 6.1.

**L204 happens on a real Linux 6.18.15, with the default options.** On a full store, a `write` that failed with `ENOSPC` undid the stores before it 19 times of 19, and `fsync` succeeded once there was room.

The late changes of tests were read by someone who wrote none of them.

| Commit | Change | Verdict |
|---|---|---|
| `c38a0ca6` | W38's case gets a store in memory, and with it three servers instead of one | As strict: it demands the same single problem |
| `c38a0ca6` | H3's case gets cores reserved | Its work and limits are the same. Weaker in that it meets less load from other tests |
| `62d268fb` | W90's case mounts with `loose_mappings` | As strict: without that it never reached its kill under 6.1 |
| `fac1909a` | Two tests at a time in a guest, instead of four | Each test is as strict, but the run is **weaker**: the load was lowered after a failure, and that load showed a fault of the product, [which is not fixed](test-runner.md#four-clusters-saturate-an-emulated-guest-k61) |
| `7629a342` | Syncs are not counted among requests | As strict for what the two tests are about. They would miss only a sync that a notice or a cached read caused |
| `a1c005e1` | K38's case also accepts a reader that waits at the gate | It asserts the same, and its wait now has a bound. It covers less: a reader at the gate has no request that could be interrupted |
| `9d9b9a3e` | In L48's case with another `/run`, a process that holds no lock must get `EIO` until it closes its old file | **Weaker** in that step, which had to succeed at once. The steps about the loss are the same, and are no longer expected to fail. The old demand lives on as an expected failure of W43, which the manual lists |
| `6990b3db` | H115's case holds the server in its probe of conditions, since the listing of logs is gone | As strict: the same demands, at a step of the start that remains |
