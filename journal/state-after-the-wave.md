# The state after the work on a launch wave

This follows [the state of 0.4.0](state-of-0.4.0.md) at `473f4427`. It tells what has been checked since, and what is left. [The fifth table](where-the-time-goes.md) has the run at full size, which misses its goals.

## What the independent tests found

| Test of | Finds | Mended or undone | Open |
|---|--:|---|---|
| Reads, also through slow, dead and lying gateways | 1 | Stale pages after [declined guesses](kernel-read-ahead.md), which are gone | |
| Long appends, listings, tools and keepers | 6 | Four by [W4446's fix](bugs/W4445-append-without-descriptors.md), which is undone, and [the walk for hard links](bugs/S4621-prepared-trees.md) | W3106 is wider than we had said |
| Inner mounts, locks and `baton run` | 7 | H7810, H7820 and H7822 | H7821, H7823, H7824 and L7825 |

Eleven of the 14 came from our own changes since `473f4427`, and H7824 from those before it. P7811 is an admitted price of a fix, and the full suite found L7830.
The mends of those finds have had no independent test. Nor have the gateway's single turn, the last changes of the pace, or the balancer's rule for slow servers. The test of reads used neither TLS, RADOS nor S3, and did not confirm that it met parts finer than a stripe.

## Tests and judges that changed

An independent review of the changes up to `43eda29a` found no test weakened. It did not read every file that only gained tests. The set-ups of L668 and L4603 were read by somebody who did not write them, and their verdicts are the same. Nobody has reviewed the last two rows.

| Change | Why |
|---|---|
| The marks of expected failure left the cases of the bugs that are fixed, and the simulator no longer excuses seeds 82 and 920 | They pass |
| `subdirectories_that_keep_changing_are_counted_rightly_or_not_at_all` has another name | It no longer allows a count of 1 |
| The benchmark's library clients now [really dial early](wave-on-machines.md) when they are told to | The flag did nothing. It changes what the night measures, in our favour |
| The model of a wave lets 7 gateways of 16 fetch the hottest block, where it first let 6 | [A hot block now gets four gateways at the least](spreading-by-load.md) |
| Three new cases of declined guesses were removed | They went with their mechanism. They had failed in the full suite, since their crowd rested on a speed |
| The tests of guesses share their stand-in for a crowd with the tests of parts | Their assertions are the same |
| `freeze_a_writer` waits until the writer has stopped, and `waits_through` asserts that its call still waits | [The freeze came late](bugs/E5-a-freeze-that-came-late.md) |
| L4603's drill starts without a mount | That mount rightly reported the dead one's loss |
| `a_working_directory_takes_along_what_is_mounted_below_it` may fail with its symptom | It shows [L7830](bugs/L7830-mount-below-a-moved-directory.md), which `473f4427` has too |
| `hidden_holder` has an optional wait, and `restart` is split | New cases use them |

## Runs of the full suite

| Commit | The machine | Failed |
|---|---|---|
| `3c83fb54` | A load of 200 to 300, and for a while a full disk | 11 of 3,380: three for the disk, three emulated kernels that ran out of time, the three removed cases, and the two set-ups above |
| `b6c8abb0` | A load of 100 to 2,500, from H7824 in another test | 3 of 3,388: L7830; `short_run`, with three changes of names past their bound; and a mapping test under an emulated Linux 6.12, whose script did not start in time |
| `c714093b`, which has all of the code | Otherwise idle | None of 3,401 |
| `8a803cf9`, with the same code | Otherwise idle | `copy_on_s3_reads_and_writes_every_block`: a clone of 9 MiB moved 2 MiB, and its copy was right. It is not traced, and then passed 20 runs. The case is unchanged, and marked as P3702's, which is open again |

That mapping test failed in the first run too, without a message, since the emulator was ended.
At `c714093b`, 56 new tests in Rust passed 20 runs of 20. The new cases ran about 20 times each when they landed, but for the expected failures of W3106, H7824 and L7825. Not every new test in Rust has been seen to fail without its change.

## What is not done

- A mount still fetches up to 4 MiB around each fault (H1743).
- `slice` has not been run with an added round trip on one machine. A small farm stands in for that.
- No gain in time is proven for [the changes to a shot's thread](rest-of-a-task.md). One of them lets a closed, unsynced file wait up to a second for its flush behind a crowded shard's queue.
- P1745, P4695 and P4696 have had no attempt. U7 has had one more, which failed programs that work today.
- The fixes of losses have not been timed on an idle machine. By single runs, an `open` for writing and a `close` take 110 µs for 69.
- The code that remains from wires 18 and 19 is still there.
- Two runs of cases with `kernel=` were started by a slip, outside the suite. They load modules in an emulator, which was not allowed. We used no result of them.

## Leads

- H7824 should come first: 0.3.0 does not have it. H7702 decides the p99 at full size.
- The balancer's rule for slow servers (P7701) makes four times the moves, and no run has shown what it gains.
- About 200 cases send `SIGSTOP` and go on at once. `Cluster.signal` could wait.
- An append that races with another mount's is traced as W4446's fix traced all, and may have the same four faults.
- A mount that was started with `--replace` once outlived `baton down` and a `SIGTERM`.
- One read on a mount of 0.3.0 took 39 s while gateways of both releases were killed and slowed.
- `baton run` may fail in a sandbox without Unix sockets.
