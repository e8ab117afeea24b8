# What the fixes cost together

Commit 8fb315c2 against 61f4243, in turn, three runs each, on a quiet machine with 32 cores and with default options. Nothing was tuned, and no answer was wrong.

    scripts/bench night --tasks-per-second 15 --seconds 15
    ONLY='git make bigdir' FILES=2000 scripts/bench everyday

| Median (range) | 61f4243 | 8fb315c2 |
|---|---:|---:|
| A task's wait, p50, ms | 53 (48–62) | 324 (291–338) |
| A task's wait, p99, ms | 90 (73–107) | 537 (457–590) |
| FUSE requests for a task | 522 (517–529) | 2,917 (2,916–2,919) |
| The clients' processor time, s | 8.2 (7.8–9.1) | 26.7 (24.3–26.9) |
| The servers' processor time, s | 10.1 (6.5–11.3) | 9.7 (8.8–10.0) |
| `git clone`, s | 5.71 (5.71–6.05) | 4.60 (4.35–4.70) |
| `make`, s | 1.66 (1.61–1.83) | 1.91 (1.83–1.95) |
| Creating a large directory, s | 6.28 (6.23–6.46) | 6.10 (5.96–6.19) |
| `ls -l`, cold, s | 0.24 (0.21–0.27) | 0.53 (0.50–0.67) |
| `ls -l`, warm, s | 0.27 (0.09–0.39) | 0.73 (0.47–2.09) |

**A render task waits about six times as long.** An earlier set of runs gave seven. Nearly all of the new requests come from [W10's fix](bugs/W10-loose-names.md), after which Linux asks again at each use of a name.
With one binary and one run each of `scripts/bench night --tasks-per-second 5 --seconds 10`, a task made 2,965 requests, and 624 with a switch that gave a revalidation its 0.25 s again.
That was a debug build on a loaded machine, so its waits (121 ms and 46 ms at p50) say little.
The figures in [benchmarks.md](../docs/benchmarks.md) and [scale.md](../docs/scale.md) are from before these fixes.

## The later fixes

Commit 1e5d5c6c against 4a702828, which has the code of 8fb315c2, in the same way. No answer was wrong. The machine's host was busy during three of the six runs, two of them the later commit's, so the ratios may be too high.

| Median (range) | 4a702828 | 1e5d5c6c |
|---|---:|---:|
| A task's wait, p50, ms | 334 (311–404) | 463 (444–473) |
| A task's wait, p99, ms | 469 (438–660) | 750 (717–832) |
| FUSE requests for a task | 2,915 (2,913–2,916) | 2,919 (2,916–2,926) |
| The clients' processor time, s | 26.5 (26.4–32.1) | 37.6 (37.3–38.2) |
| The servers' processor time, s | 10.0 (7.5–11.8) | 16.0 (13.7–16.6) |
| `git clone`, s | 4.83 (4.72–5.42) | 9.13 (8.04–9.40) |
| `make`, s | 1.99 (1.86–2.05) | 2.71 (2.36–2.78) |
| Creating a large directory, s | 6.40 (6.16–7.16) | 10.48 (9.70–11.73) |
| `ls -l`, cold, s | 0.56 (0.53–0.72) | 2.39 (1.81–2.53) |
| `ls -l`, warm, s | 0.70 (0.51–1.67) | 2.77 (2.64–2.79) |

**A render task now waits about nine times as long as on 61f4243.** A change takes two writes to the store where it took one.

The figures for `ls -l` did not repeat. On 81cde822, which has all those fixes, eight listings of 2,000 files took 0.16 to 0.60 s on a loaded machine, with the store on a disk or in memory.
A trace of the mount showed six requests for each file, all answered from its cache, and no sleep or look in `/proc` for any. So the time is that of 12,000 switches between processes, which a busy host multiplies. We did not run the two commits again.
