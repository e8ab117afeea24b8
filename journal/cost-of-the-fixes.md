# What the fixes cost together

Commit 289a6798 against 61f4243, in turn, three runs each, on a quiet machine with 32 cores and with default options. Nothing was tuned, and no answer was wrong.

    scripts/bench night --tasks-per-second 15 --seconds 15
    ONLY='git make bigdir' FILES=2000 scripts/bench everyday

| Median (range) | 61f4243 | 289a6798 |
|---|---:|---:|
| A task's wait, p50, ms | 65 (52–66) | 449 (426–463) |
| A task's wait, p99, ms | 106 (77–130) | 700 (594–737) |
| FUSE requests for a task | 523 (519–524) | 2,921 (2,921–2,923) |
| The clients' processor time, s | 9.7 (8.3–9.7) | 34.9 (34.1–36.9) |
| The servers' processor time, s | 10.4 (7.5–11.8) | 16.1 (15.3–16.6) |
| `git clone`, s | 5.56 (5.54–5.74) | 9.28 (9.03–9.73) |
| `make`, s | 1.65 (1.56–1.76) | 2.61 (2.57–2.73) |
| Creating a large directory, s | 6.12 (5.88–6.38) | 11.32 (10.21–12.33) |
| Removing it, s | 4.10 (3.79–4.40) | 9.21 (8.20–9.30) |
| `ls -l`, cold, s | 0.20 (0.20–0.21) | 2.52 (2.51–2.79) |
| `ls -l`, warm, s | 0.28 (0.16–0.35) | 2.90 (2.89–2.97) |

**A render task waits about seven times as long, a change of names takes about twice as long, and `ls -l` ten to thirteen times.**
The figures in [benchmarks.md](figures-on-one-machine.md) and [scale.md](figures-on-many-machines.md) are from before these fixes.

## The last fixes

Commit 342ea1ca was measured in the same way, with no wrong answer. Its last fixes added nothing that these runs can show.

| Each run | 61f4243 | 342ea1ca |
|---|---:|---:|
| A task's wait, p50, ms | 52, 61, 65 | 2,212, 504, 430 |
| A task's wait, p99, ms | 78, 111, 114 | 4,293, 877, 631 |
| `git clone`, s | 5.71, 5.90, 5.73 | 9.70, 9.47, 8.65 |
| `make`, s | 1.56, 1.56, 1.74 | 2.68, 2.89, 2.59 |
| Creating a large directory, s | 6.07, 6.39, 6.63 | 11.36, 11.26, 11.76 |
| Removing it, s | 4.49, 3.97, 3.89 | 8.31, 7.98, 7.65 |
| `ls -l`, cold, s | 0.21, 0.22, 0.44 | 2.54, 1.72, 2.51 |
| `ls -l`, warm, s | 0.10, 0.09, 0.22 | 3.06, 2.74, 2.92 |

The host was busy in the first two runs of 342ea1ca: its cores waited for 165 and 12 s, against under half a second in every other run. That may explain the 2,212 ms, but we have not shown it.

## Where it comes from

Two earlier commits were measured in the same way, each on another day. These are their medians.

| | 8fb315c2 | 1e5d5c6c |
|---|---:|---:|
| A task's wait, p50, ms | 324 | 463 |
| FUSE requests for a task | 2,917 | 2,919 |
| `git clone`, s | 4.60 | 9.13 |
| Creating a large directory, s | 6.10 | 10.48 |
| `ls -l`, cold, s | 0.53 | 2.39 |
| `ls -l`, warm, s | 0.73 | 2.77 |

- Nearly all of the new requests come from [W10's fix](bugs/W10-loose-names.md), after which Linux asks again at each use of a name.
  With one binary and one run each of `scripts/bench night --tasks-per-second 5 --seconds 10`, a task made 2,965 requests, and 624 with a switch that gave a revalidation its 0.25 s again.
- Since [L19's fix](bugs/L19-older-heads.md), a change takes two writes to the store where it took one.
- We have not found what slowed `ls -l` between those two commits. A trace of the mount showed six requests for each file, all answered from its cache, and listings by hand on a loaded machine took only 0.16 to 0.60 s.
  But the benchmark has shown it in all six of its runs.
