# One scheduler for every test

## The problem
`make test` took 37 minutes on 32 cores. It ran the lint, two builds, 46 test programs, 506 cases and a few tests under Linux 6.1 one after another.
The cases ran eight at a time, each on four cores of its own, though most of them sleep until a lease ends. Expected failures were in five places, and every new case edited one index.

## What the tests cost
We ran them all once under nextest, with a wrapper that recorded each test's time and that of its processes. Other builds and tests shared the machine, at a load of 100 to 260.

| Group | Tests | Seconds, summed | Of processor | At once on 32 cores |
|---|---:|---:|---:|---|
| Real clusters | 1,005 | 11,042 | 5,097 | 32, on 16 cores |
| Only computing | 839 | 2,061 | 1,255 | 16, on any core at the lowest priority |
| Starving threads, emulating, or judged by the clock | 57 | 1,751 | 1,873 | 4, on four cores each |
| With Ceph | 51 | 1,010 | 355 | 6, beside the clusters |

So the processors alone need about four and a half minutes, and the longest test takes four. That run took 792 s. Its last 150 s were a tail of a few long tests that had started late, so those now go first.

## Choices
- **A kernel is booted for each case.** The plan was to boot each once. But a boot takes about 7 s, and the cases under 6.1 take 20 to 190 s each, so one guest would have been the longest test by far. Several of them also kill or hang their mounts. The short list of Rust tests boots once for each of its programs.
- **Each test starts its own Ceph.** We expected that to be too dear, since 40 tests had shared one. All 51 took 175 s together.
- **Stores stay on the disk.** A tmpfs would have spared the tests each other's writes, but it changes the timing of fault tests, and an `fsync` here took 0.24 ms at the median.
- **Cores are divided once, by slot.** To lend the reserved ones out when no such test runs would take cpusets, or a second scheduler of locks.
- **Cases no longer have four cores each.** Those that starve threads still do. The rest float on sixteen.
- **A case's needs are in its name,** since that is all that nextest's filters can see.
- **The list of expected failures is printed, and not kept.** A file would be edited by every fix.

## What it found
- One case failed in that run, and for a real race: the mount started the spare thread of each pool only when a task was first polled, which could be after it had begun to serve ([H52](bugs/H52-no-threads-and-hangups.md)).
- A second run, at a load of up to 515 with other tests pinned to the reserved cores, was cut off after 24 minutes. The emulated kernels starved there, and waited for entropy, which they now get from QEMU. So the reserved cores are only as quiet as the rest of the machine.
- The tests have over 128 mounts at once (we saw 274 on the shared machine), and each takes a fanotify group. `scripts/setup` raises that limit.
- Under 6.1, a test that counts a notice's requests failed once in 25 runs: it also counted a sync that the sentinel had brought meanwhile.
- `reads_at_one_mounts_gate_hold_up_another` failed once in that second run, and passed 44 times of 44 by itself. We do not know why. It now says where its thread waits.
- `sync_misses_stores` was in no index, and returned at once outside an emulated kernel. It now runs in one.

## Four clusters saturate an emulated guest (K61)
The short tests of mounts under 6.1 ran into their limit of 15 minutes: one failed and one hung. We suspected a deadlock in the read gate or the side door, wrongly. Each passed by itself (49 s and 60 s), and with four at once the hang came back.
- An idle cluster of three servers and two mounts takes about one of the guest's four processors, and the test program ran four clusters at once. Servers then lose touch with live neighbours and take shards from each other in circles: term 17 within 100 s of a start, and 28 s for one takeover. **That storm on a saturated machine is the product's, and is not fixed.**
- The hang was the test's own: its wait for a mapping gave up after 60 s, and its script then waited for ever for the next step.
- The idle cost has not grown: without emulation it is 544 ms of processor time in 8 s at e4e4725c, and 563 ms now. But the guest now runs beside all other tests, where it used to run after them.
- So the short tests of mounts and of rings run two at a time. No test's limits or work have changed. The twelve POSIX tests under 6.1 then passed in 95 s. The long settings still run four at once.

## Two runs of one code on a quiet machine
`7c45244a` passed all 2,086 tests in a fresh clone, in 15 min 42 s. A second run, with only Markdown changed, took 16 min 32 s and failed one: `a_background_job_that_panics_kills_one_server_until_an_operator_releases_it` counted one live server, where two are due.
The poisoned job killed the first, and its successor quarantined the job and served. Under four seconds later the third lost touch with that successor, whose log ends with no panic and no word of it. We have not traced whether it died or stood still. The test is unchanged, and was not run again.

### One test's end killed another's server
We first looked for a deadlock, and found no cycle among the server's locks. Its shards would also have logged their deposition, and an error or `SIGTERM` leaves a line. So it was killed from outside.
- A cluster's reaper killed whatever its pid files named, if `baton` was in that command line. A process that ends by itself, or that a script kills, leaves its file behind. This machine has 32,768 pids, threads use them up too, and `kill` of a thread's id ends its whole process.
- `with_buffer_names_an_unpacked_tree_is_seen_at_once_and_survives_its_mount_once_synced` kills its mount and leaves such a file. It ended eleven tests before the failure was reported, which fits the moment at which the server fell silent. The pids were not recorded, so this is the only cause that we know, and not a proven one.
- The reaper now spares a process that is younger than its pid file (`tests/reaper.rs`). A failed test also says which of its processes still run.

### A test that never ended under Linux 6.1
On a busy machine, `a_mapping_shows_another_mounts_write_and_its_own_stores_reach_that_mount` ran until its guest was ended. We first suspected a deadlock in take-backs or announced writes, since the cluster's time limit seemed to have passed. Under emulation that limit is an hour.
- Three loops in one guest passed 12 times. Then all three waited 60 s in vain for the file to be mapped, which comes before the takeover. That panic was captured, and the test waited for its script, which waited for the test. The test now lets the script go, and fails.
- The three clusters shared only the guest, where each open of a program or library waits for the host. Our `python3` is pyenv's shim, which runs 39 programs and makes 1,374 opens. The interpreter alone makes 113, so `scripts/in-kernel` now puts that first in `PATH`.
- We have no stacks from that minute. Later samples, of runs that passed, found the shim waiting in `p9_client_rpc`. So a slow host is the likely cause of the wait, and not a proven one.

## The critical path was half as wide as we thought
The table at the top says that 32 tests of clusters run at once. It was 16: nextest applies overrides setting by setting, so that group took `threads-required = 2` from the rule for all other tests. The sums of two whole runs showed it:

| Group | Slots | Seconds for each slot, in a run of 741 s | In one of 805 s |
|---|---:|---:|---:|
| Clusters | 16 | 729 | 792 |
| Busy | 4 | 547 | 601 |
| Ceph | 6 | 176 | 212 |
| Computing | 16 | 142 | 201 |

Running 32 would double the load on sixteen cores under fault tests, and gain nothing beyond the busy group's time. Instead the cases of stores, about 2,200 s, now use Ceph's idle slots. The peak is 22 tests on those cores, as it was in the first 200 s.

Two steps before the tests were in series. The debug `baton` was built after the tests and with other features of Tokio, which took 39 to 91 s. It is now built with them. And a fresh machine installed all of the tests' tools before it began to build.

## Two failures before release 0.2.1
The fix of W221 made `SEEK_HOLE` commit, which H201's case caught only in the full run. The mount now shows the size first, as it did.

`sync_misses_stores` failed in both full runs, with its writer expired. The case freezes that writer while an emulated machine reads 16 files, and its ten rounds have taken 133 to 235 s when they passed. So we take it that a freeze outlasted the write lease of 20 s.
The case now has a lease of 120 s, and the same assertion. We did not time the freezes themselves.

## A fixed wait after an expiry
Under Linux 6.1, a case of L9 failed in its set-up: an `open` or its `flock` gave `EIO`, 3.8 s after the mount had learned of its expiry. The harness had slept for 2 s, and the guest had stood still meanwhile.
By the code, a call counts as old until the mount has taken its names back, so we take it that this was not done yet. The mount now logs when it is. `expire` keeps its sleeps, and also waits for that line and for the server's line of the expiry.
