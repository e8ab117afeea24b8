# The round trips of a task

## The problem
[At full size](full-size.md) a task on an idle farm waited 148 ms, nearly all of it for round trips in turn. We counted messages with `BATON_LOG=baton_client=trace`, at release 0.2.0, in a night of 100 library clients after 15 s of warm-up.
We did not count those of mounts, and the kernel had no `netem` to add a delay with.

| For each task | |
|---|---|
| Requests | 27, and 16 renewals and 10.7 revocations besides |
| Lookups of a published asset: its symlink, its version and its file | 1.8, 1.3 and 1.4 |
| Lookups in packages | 3.9 |
| Creates; renames | 5; 1 |
| Flushes; releases; inquiries of a sync | 6.4; 1.1; 1 |

## What was built
| Change | What it saves by itself | What it costs |
|---|---|---|
| A lookup that finds a popular directory, or a symlink to one beside it, tells that name and listing too | In its story, a late reader makes one lookup for the whole path | Whoever only looks at the symlink is granted a directory for 5 s |
| From the fourth wait under one parent, a small file comes with its neighbours, if there is credit and no crowd | One wait for a package of the night, where there were up to seven | Up to 1 MiB for a directory of which one file is read |
| Guessed directories are kept if eight or more, and a quarter, of their siblings have been used | A lookup for each that is used later | Their writers must revoke them |
| A guessed block that is used earns its own size, and not three times that | See below | More waits |
| A log's timed flush starts no append | Up to one append a second for each log | It is stored up to 20 ms later, and a sync that meets it sends one more request |
| A sync does not ask its file's own shard to settle, unless the flush's reply leaves that open | 175 syncs sent 2 inquiries, where nearly each had sent one | |

They were timed only together, and with others' changes of that hour. Each figure is one run.

| | Before | After |
|---|--:|--:|
| One busy machine, 50 clients after 24 s: requests a task | 29.1 | 26.6 |
| All packets on its loopback, in thousands; all GB | 374; 6.7 | 333; 5.8 |
| The same with 60 clients after 2 s: requests a task | 33.0 | 34.4 |
| Full size, 0.2.0 and f22e215c: requests; store writes, a task | 31.4; 10.6 | 29.1; 9.1 |
| Its p50 in ms for software; scene; textures; output | 44; 76; 92; 167 | 25; 79; 113; 181 |
| For `fsync` | 57 | 75 |
| For the task, and its p99 | 528; 7,111 | 541; 3,244 |

**So the median task gained nothing.** The p99 has the servers' changes in it too. Slower textures are what the smaller credit predicts.
We did not find why `fsync` was slower. The two nights ran on different machines, and the trace shows no further round trip, but neither of the last two changes is ruled out.

## The credit for guessed blocks
Between waves the gateways sent about 7 MB for each task, which reads 2.5. One machine's night has too few shots to show that. So these figures are from a throwaway model of one client's cache of 96 MiB, with 43 shots, for its 13th to 20th task.

| A used guess earns | Evicted first | Waits a task | MB a task |
|---|---|--:|--:|
| Three times its size | The least recently used | 3.4 | 9.9 |
| Three times | Unused guesses | 3.7 | 6.9 |
| Three times | Unused guesses in idle directories | 3.2 | 8.2 |
| Twice | The least recently used | 4.3 | 6.1 |
| **Once** | The least recently used | 4.1 | 3.6 |

We chose the fewest bytes, since a wave is bound by them. With 256 MiB all rows are equal.

## The gateways' cache of uploads stays
The night had shown no gain from be900201. So one mount wrote 100 files of 200 kB before the gateways were restarted and 100 after, and another read both sets in turn, on RADOS and a busy machine.
The first read of a kept block took 1.5 ms at p50 and 2.8 at p90. That of another took 4.3 and 6.4. Only a block's first reader gains, which a night of thousands cannot show.

## Not built
| Option | Why not |
|---|---|
| Creates in a shared directory that nobody waits for, and [`fsync` in one round](output-step.md) | Both need new messages. With the rename they are 85 ms on the idle farm, so 60 ms is out of reach without them |
| Remembering which blocks are too hot for their gateway | Such a block costs two round trips, but only the few most popular of a wave are hot |
