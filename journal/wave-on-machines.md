# What does a wave wait for on separate machines, once gateways send what is asked for?

[The fourth table](where-the-time-goes.md#the-fourth-table) has a task wait 0.8 s at p50 and 4.6 s at p99, mostly for reads. `scripts/slice` shows the same bytes on one machine, and is where changes are tried first.

## The questions
1. **With the farm's round trips, is the p50 no worse when less is fetched, and what is the p99?** Smaller reads mean more round trips and more packets. Loopback charges for neither, and our machine's kernel cannot delay packets.
   A twelfth of the farm answers it, with the same sizes of machine and the same load on each gateway and each machine of clients. That is 18 machines and 89 cores.
2. **Where is the bottleneck then, at full size?** A twelfth has four gateways and two servers, so a hot block or directory gets a twelfth of its readers, and the slowest of 18 machines is much better than the slowest of 202.
   This needs the fourth table's machines, but not its two billion files.
3. **Does the final build meet the aim** of 250 ms at p50 and 1 s at p99, with those files, and how many cold lookups does it answer? [The fifth table](where-the-time-goes.md#the-fifth-table) says that it does not.

The machines are virtual, and their hosts take a share of the processors that changes by the minute. Each row is one night, and none had a wrong answer or an unfinished task.
*Stolen* is the mean of a role's machines in the worst of the two waves and the time between them. Three figures in a cell are for the first wave, the second, and that time.

| Build | |
|---|---|
| 48cf456b, 473f4427 | Whole blocks and guesses. The first is release 0.3.0 |
| *Threshold* | e8228dbb: a gateway sends [only what is needed](parts-of-blocks.md) while its queue is longer than one and a half round trips |
| *Never* | The same, with a gateway that never sends more |
| *Pace* | What became 1fe462c6: it paces what it sends besides, and clients steer by the gateways' load |

## A twelfth of the farm
`PERCENT=8 MEASURED=30 WARM_UP=20 scripts/farm-run`, with 344 clients, of which 32 were mounts. Each night had a new store. This cost 37 core-hours.

| Gateways | Build | p50; p99, ms | The mounts' | Mean wait in reads, ms | MB a task | Requests a task | Stolen of servers; gateways, % |
|--:|---|---|---|---|---|---|---|
| 4 | Threshold | 461; 1,253 | 741; 1,499 | 200; 154; 82 | 4.2; 3.4; 4.1 | 34; 25; 25 | 45; 7 |
| 4 | 473f4427 | 311; 1,458 | 553; 1,827 | 148; 143; 89 | 4.4; 3.8; 4.1 | 23; 18; 21 | 22; 5 |
| 4 | Threshold | 205; 516 | 328; 502 | 174; 140; 82 | 4.1; 3.5; 3.9 | 33; 24; 24 | 12; 6 |
| 4 | 48cf456b | 201; 532 | 328; 623 | 173; 142; 82 | 4.5; 3.7; 4.0 | 25; 18; 22 | 7; 7 |
| 4 | 473f4427 | 219; 553 | 358; 655 | 183; 159; 85 | 4.5; 3.7; 4.1 | 24; 18; 22 | 14; 11 |
| 3, for 60 s after 15 | 48cf456b | 172; 444 | 239; 469 | 158; 87; 65 | 3.8; 2.8; 3.5 | 21; 15; 20 | 7; 8 |
| 3, the same | Threshold | 184; 455 | 262; 448 | 135; 89; 65 | 3.5; 2.7; 3.5 | 24; 19; 20 | 15; 3 |
| 2 | Pace | 483; 2,130 | 455; 971 | 886; 639; 189 | 1.6; 1.3; 2.6 | 64; 62; 46 | 5; 28 |
| 2 | Never | 549; 1,409 | 496; 954 | 819; 769; 253 | 1.4; 1.3; 1.4 | 90; 83; 86 | 5; 10 |
| 2 | 48cf456b | 741; 2,736 | 782; 2,212 | 1,288; 1,121; 437 | 4.2; 3.6; 4.0 | 24; 19; 21 | 3; 25 |
| 2 | Threshold | 234; 971 | 467; 950 | 419; 330; 80 | 3.2; 2.9; 3.6 | 38; 31; 26 | 1; 6 |
| 4 | Pace | 161; 418 | 289; 569 | 127; 92; 62 | 4.2; 3.5; 3.9 | 31; 22; 21 | 6; 3 |

The rows are in the order in which they ran. After the second we replaced a server of which the host took half, since it decided both nights: a create took 27 ms in the first, against 7.

**We had guessed that a twelfth would show the crowd, and it does not.** It has four steady shots for 43, so caches hit more often, and the hosts' network is not loaded. With four gateways or three, all builds are alike, and the gateways are half idle.
With two there is a crowd. But what the hosts took of those two differed so much that the four rows rank nothing, and the threshold's had the best machines.

They did show **what a request costs.** With *never*, a task took a third of the bytes in four times the requests, and cost the gateways' machines 16 ms of a core against 19. So a request costs what 27 kB cost, and the pages of a mapping are no cheaper than its whole block.
A task then waited for 85 requests in turn, of 9 ms each. That led to [bids by the reads that a block saves](parts-of-blocks.md).

A third of the library clients' processor time was the kernel's first touch of fresh pages, which is dear on these machines. A task through a mount cost its daemon 110 ms of a core, against 33 in the library.

## Full size, without the files
The fourth table's machines and night, with only the night's own files. The three builds ran on the same machines and store, in this order. This cost 265 core-hours, of which 25 were lost to our script, which fetched the 136 results one by one.

| | b1a56ce7, with the pace | 473f4427 | Threshold, with steering |
|---|---|---|---|
| A task's wait: p50; p99; longest, ms | 856; 12,845; 15,116 | 766; 4,850; 10,575 | 598; 3,899; 5,048 |
| The mounts': p50; p99 | 754; 5,964 | 852; 4,489 | 733; 2,245 |
| The median task | 1,854; 2,242; 393 | 2,673; 1,660; 287 | 1,605; 1,508; 326 |
| Mean wait in reads | 1,051; 923; 232 | 2,066; 1,196; 314 | 807; 693; 154 |
| In creates and the rename | 523; 494; 104 | 218; 292; 78 | 424; 707; 88 |
| MB a task | 1.8; 2.5; 3.1 | 4.7; 3.8; 4.4 | 2.6; 2.4; 3.6 |
| Requests to gateways for a task | 70; 49; 49 | 21; 15; 20 | 52; 39; 35 |
| kB from the store for a task | 11; 8; 8 | 63; 56; 39 | 14; 12; 10 |
| MB/s of a gateway in the first wave: least; median; most | 24; 76; 128 | 100; 194; 334 | 54; 121; 210 |
| A bare round trip from a gateway then: p50; p90; p99, ms | 5.1; 13; 38 | 4.6; 31; 128 | 2.5; 7.9; 31 |
| Why the last 1% were last | One shot, on [a slow server](bugs/P7701-wave-on-a-slow-server.md) | Reads. 37% were on one slow machine of clients | Creates, of two shots |

473f4427 repeats the fourth table, so these machines are like those.

- **The first pace took the network's noise for its own queue.** A bare round trip from an idle server took as long as one from a gateway. So gateways that were over half idle refused whole blocks even between the waves. No smaller cluster had shown that.
- **The bottleneck moves to the shot's thread.** A job is 1,980 tasks that are due within 0.7 s, and they make about 30,000 requests of one shard. That thread was 85 to 97% busy at 12,000 to 17,000 a second. Slow reads had spread its work, so faster reads doubled the wait for creates.
- **A slow server kept a wave's shot** (P7701).
- **`--dial-early` did nothing for library clients,** here or in the earlier tables, since the benchmark's wrapper of their host did not pass it on. When the first wave began, the median server had links to 1,770 of the 4,300 clients. So over half of a job's tasks shook hands within their first create.
  We looked because of 1,000 new connections a second between the waves, but nearly as many remained afterwards. The flag works from 1e834740 on, as it always has for mounts. **What that gains is the benchmark's and not the file system's,** and the mounts' figures are free of it.
  The wrapper also leaves out hedged uploads, which real clients of RADOS have. We left that.

## A twelfth again, with the final build
New machines, with four gateways, and 48cf456b and 43eda29a in turn. The hosts took at most 6% of the servers and gateways. A bare round trip took 2 ms, and 3 to 5 at p90. This cost 18 core-hours.

| | 48cf456b | 43eda29a |
|---|---|---|
| A task's wait: p50, ms | 222, 206, 183 | 228, 168, 193 |
| p99 | 565, 438, 414 | 819, 475, 442 |
| The mounts': p50 | 336, 324, 311 | 369, 243, 285 |
| p99 | 524, 492, 459 | 672, 389, 442 |
| The first wave: mean wait in reads | 182, 117, 107 | 160, 167, 162 |
| MB a task | 4.6, 4.6, 4.6 | 3.3, 3.1, 3.2 |
| Requests a task | 25, 25, 25 | 39, 40, 44 |

**By the medians the p50 is no worse,** at 193 ms against 206. **The p99 is 8% worse,** at 475 against 438, and was worse in each pair.
The gateways send less in the first wave although the old build shows that they have room, and its reads then wait 162 ms against 117. So where there is no crowd, the pace is still too timid.
The later build's benchmark also dials early, but with six machines to dial, every link stands long before the first wave.
