# Release 0.2.0, measured

These runs were on idle virtual machines with 32 cores, with a new seed for each, and none had a wrong answer. [performance.md](../docs/performance.md) has the commands.
Other entries have [the cold night](cold-night.md), [everyday work](fewer-waits-for-writers.md), [filling](filling.md), [`fsck`](fsck-in-bounded-memory.md), [import](import.md) and [separate machines](full-size.md).

## Crowds
| | 397a3a09 | 7b54c586 | Target |
|---|---|---|---|
| `fanout --clients 4300 --seconds 6`, the longest write, ms | 628, 3,586, 549 | 138, 153, 139 | 500 |
| The same for its usual 20 s | | 164, 186, 174, and at 167a1d19 166, 194, 159 | 500 |
| 10,000 readers, after 8 s of warm-up | | 2,167, 667, 2,306 | 500: **missed** |
| The longest pause of a move, ms | 55, 68, 71 | 49, 80, 60 | 25: **missed** |
| Software: requests a task | | 3.6, 3.5, 3.5 | 5 |
| Software: ms of the busiest thread a task | | 0.69, 0.65, 0.68 | 0.23: **missed** |
| Shot: the same | | 1.74, 1.70, 1.70 | 0.25: **missed** |
| Shot: a task's p99, ms | | 183, 185, 287 | |
| Lookups for a CPU-second | | 21,900, 23,400, 21,300 | 100,000: **missed** |
| Lookups a second | | 194,000, 225,000, 202,000 | |
| New directories a second | | 19,000, 21,000, 22,100 | 10,000 |
| Their longest call, ms | | 93, 75, 68 | |

The host took processors away in the first and third runs of 7b54c586, which are the bad ones with 10,000 readers.

- **A move's pause has not fallen,** though its bundle has. Each holder is sent two notices just when the move's two appends need the machine.
- **A lookup costs more CPU than it did** ([29,000](figures-of-the-fast-path.md) for a CPU-second), since [the socket threads](socket-threads.md) buy a higher rate with wake-ups.
- **The busiest thread's time has hardly changed at these rates.** It falls only when the shard is saturated, since sockets go to other threads only while several wait.
- 60,000 directories take three seconds, so some of their write-back may fall after the run. The 9,200 a second of a longer run on busy cores is the safer figure.
- We meant to time a frozen server too. Our own limit of a minute ended all three runs before they reported.

## A night in a volume
The plain nights are of 7b54c586 and the others of 167a1d19, which differs only in `import`. Each pair has one seed.

| | No volume | A quota, and a snapshot every minute |
|---|---|---|
| p99, ms | 96.8, 82.9, 87.6 | 80.4, 83.5, 92.7 |
| p50 | 56.8, 50.4, 53.5 | 50.2, 51.7, 53.2 |
| The longest | 136, 110, 145 | 113, 107, 170 |
| The servers' CPU, s | 28.6, 27.3, 28.1 | 27.3, 27.8, 28.7 |

Neither median rises, so the 5% is met on four mounts. One pair's p99 rose by 5.8%. It is not measured with thousands of writers, each of which must flush for a snapshot.

## The cold night of release 0.2.1
In turn, on an idle machine with 32 cores and Linux 6.18, through mounts, with RADOS, TLS, two gateways and each system's defaults:

| | p99, ms | p50 | Wrong |
|---|---|---|---|
| `e4e4725c` | 893, 954, 852 | 492, 537, 487 | 0 |
| `e1ea297e` | 131, 148, 136 | 62, 69, 67 | 0 |
| MooseFS | 204, 227, 251 | 151, 150, 178 | 17, 18, 18 |

The medians are 0.60 of the peer's p99 and 0.45 of its p50. The targets were a half and a third.
