# Fewer requests for everyday programs

## The problem
`ls -l`, `rm -rf` and streaming were [slower than on the better peer](fewer-waits-for-writers.md#against-the-peers). The mount's profile is flat, so we counted requests, with `BATON_LOG=baton_mount=trace`.

## What each change gained
| Change | By itself | Its cost |
|---|---|---|
| A missing `security.selinux` gives `EOPNOTSUPP` | `ls -l` of 3,000 files asks for 1 label, and not 3,001 | `ls` then skips the labels of later files |
| A lookup's attributes get a timeout whenever a `stat`'s would | `rsync` of 4,326 files makes 5,423 `GETATTR`s, and not 18,990 | |
| Removing an ACL that is not there asks no server | `cp -a` had waited 0.5 ms for that in each directory | |
| The next request of an `unlink`'s thread shows that its name has gone | No task, thread or notice for each file. The `GETATTR` stays | Another thread's walk has to start the drop |
| Read-ahead allows 8 MiB of disorder, keeps 64 MiB under way, and evicts behind a file that is larger than the cache | The row on reading below. The three were not timed apart | Up to twice as much is fetched in vain |

Seconds, on a quiet machine with Linux 6.18, three runs of each in turn: `ONLY="rsync bigdir bigfile" FILES=3000 scripts/bench --on rados --tls on --gateways 2 everyday`. The peer's figures are the earlier ones.

| | d011bd04 | 49cea9c1 | The better peer |
|---|---|---|---|
| `ls -l`, warm | 0.142, 0.153, 0.169 | 0.043, 0.033, 0.030 | 0.038 |
| `ls -l`, cold | 0.26, 0.31, 0.29 | 0.20, 0.18, 0.17 | 0.052 |
| Reading 512 MiB, cold | 1.24, 0.85, 0.94 | 0.80, 0.67, 0.59 | 0.52 |
| Writing it | 1.10, 1.17, 1.19 | 1.25, 1.27, 1.03 | 0.79 |
| `rm -rf` | 5.8, 6.2, 6.9 | 5.8, 5.2, 5.1 | 2.8 |
| `rsync -a` | 19.4, 21.0, 21.9 | 20.3, 19.3, 18.9 | 32.6 |

Only the first row meets its target. The gains in the last two are within the noise.

## A wrong belief
We had written that two requests a file are the floor for `ls -l`. Linux does cache the ACL, and `ls` stops asking for labels once it hears that there are none. A cold listing still costs one, since no reply can carry an ACL.

## Not built
An `unlink` could leave its directory's gate open, and save the `GETATTR`. But another thread could then find a name that other mounts had seen go.
