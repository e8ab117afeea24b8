# Where does the night's time go at full size?

At 43eda29a, with two billion files, the night finishes with no wrong answer, but **a task waits 0.5 to 0.7 s at p50 and 11 to 14 s at p99, against a limit of 45 ms.** [The fifth table](#the-fifth-table) has those runs, and the first four how they came about.

## The questions
1. No build without witnesses, and none with keepers, had run with 4,300 clients and 24 servers. What do tasks wait for there, which machines are full, and why are the last ones last?
   One machine is full at [a seventh of the steady rate](full-size.md), so it cannot say.
2. Does each large change to overload, reads and keepers show at that size? The first run's collapse needs all 4,300 clients.
3. With leases that lapse between bursts, stripes and [slow servers](slow-machines.md) heeded, does the night meet its targets at that size, also through cuts of power? Six servers showed each part, but not the whole.

A dozen small machines first rehearsed the steps that reach the machines. [Cuts of power](power-cuts.md) had a small cluster of their own.

## How it is measured
`scripts/farm sample` notes each machine's counters every second, `baton bench --tasks` what each task waited for, and `scripts/farm watch` the servers' own histograms. `scripts/farm-table` joins them.

- *Computing* is user and system time, less *sending*, which is interrupts and the tunnel that carries these machines' packets. *On disk* is `iowait`, *waiting* is idle, and *stolen* is what the host took.
  Linux counts a wait for a mount's pages as `iowait` too. The kernel's workers for the tunnel count as computing.
- A machine has finished a phase when the last of its tasks that were due in it has ended. A task thinks for 0.95 s.
- The servers' histograms have two buckets to each doubling, so their figures may be 41% too high.

| Machines | Cores each | |
|---|--:|---|
| 24 | 6 | Servers |
| 56 | 4, or 6 with a keeper | A daemon of RADOS each, with three replicas. Seven also have a keeper |
| 48 | 3 | Gateways |
| 64 | 4 | 4,047 library clients, each with its own dialer, connections and 96 MiB of cache |
| 4 | 8 | 253 real mounts |
| 1 | 4 | The monitor |

They are virtual, with TLS and default options. Their processors differ by up to a factor of two, and speeds vary between runs.

## The limit
We measured 55 pairs of machines at once. The best round trip of the median pair took **1.9 ms,** its typical one 3.5 and its slowest 1% 14. One stream carried 122 MB/s, and **300** at best. A sync took **0.3 ms.**
The limit takes the figures in bold, and a client that guesses perfectly and computes in no time.

| A task must wait for | Round trips | ms |
|---|--:|--:|
| Five creates and a rename, each on to the keepers and synced there | 12 | 24.6 |
| An `fsync`: 128 KiB through a gateway to the store and its replicas, then a commit | 5 | 11.4 |
| Its shot's names, and then their data | 2 | 3.8 |
| The 1.6 MB that it reads | | 5.3 |
| **In all** | 19 | **45** |

A wave of 3,500 tasks a second reads at most 5.6 GB/s, or 117 MB/s from each gateway, so no link need be full. Tasks come on a timetable, so a phase can end 1.0 s after its last task is due.

## The first table
At a369afa7 with the table of tasks added, which is release 0.3.0 with keepers, before any of the changes below. It cost 184 core-hours. **200 million files** were really created, and no answer was wrong.

    night --dial-early --clients 4300 --tasks-per-second 700 --seconds 60 --warm-up 40 --client-cache-mib 96 --patience 45

| | The limit | **The main job,** 700 tasks a second | 200 a second | 8 clients, 6 a second |
|---|---|---|---|---|
| A task's wait: p50; p99, ms | 45 | **64,225; 102,760** | 1,180; 11,403 | 122; 311 |
| The mounts' | | 69,206; 122,159 | 2,277; 7,209 | |
| The last task ended, s after the last was due | 1.0 | 91, and **55,746 tasks or audits never did** | 17.5, and 169 never did | 1.0 |
| Takeovers, with no fault | 0 | 190 | 2 | 0 |
| Machines done: half; 90%; last, s. The cold start (6 s) | 7.0 | 29; 44; 118 | 8.0; 9.4; 20.9 | |
| Steady (10 s) | 11.0 | 94; 105; 148 | 12.5; 14.1; 31.5 | |
| The first wave (5 s) | 6.0 | 93; 110; 141 | 8.2; 9.4; 29.0 | |
| Steady (25 s) | 26.0 | 88; 105; 135 | 26.6; 27.4; 39.7 | |
| The second wave (5 s) | 6.0 | 53; 65; 111 | 8.8; 11.9; 31.2 | |
| A task's steps: p50; p90; longest, ms. Software | 0 | 17,327; 52,768; 120,753 | 142; 762; 18,397 | 2.7; 26; 85 |
| Scene and textures | 9 | 14,698; 43,380; 115,134 and 233; 1,901; 30,003 | 153; 856; 5,928 and 222; 875; 15,009 | 8.7; 30; 160 and 1.6; 28; 124 |
| Output | 36 | 876; 10,170; 117,767 | 334; 2,115; 13,491 | 88; 167; 307 |
| Single calls: p50; p99, ms. A lookup that no cache answers | 1.9 | 3.9; 16,515 | 5.0; 434 | 4.1; 39 |
| Such a read | 1.9 | 6.5; 3,195 | 11.6; 389 | 6.1; 46 |
| A create | 4.1 | 36; 1,507 | 26; 1,081 | 7.1; 52 |
| An `fsync` | 11.4 | 77; 1,163 | 81; 844 | 35; 112 |
| In the servers, in the first wave: an append; a keeper's sync | 2.2; 0.3 | 8.2; 93 and 0.5; 4.1 | 11.6; 66 and 1.0; 12 | |
| What the best 90% waited for, mean ms: lookups; reads; creates and rename; `fsync`; other writes; a late start | | 36,773; 2,475; 1,273; 127; 1,632; 2,691 | 275; 500; 374; 108; 51; 1 | 10; 19; 56; 38; 2; 1 |
| Up to the first wave's 90%: computing; sending; on disk; waiting; stolen, %. Servers | | 25; 16; 0; 39; 20 | 12; 8; 0; 63; 17 | |
| Keepers' machines | | 12; 7; 5; 59; 16 | 16; 9; 5; 38; 31 | |
| The rest of the store | | 10; 6; 1; 67; 16 | 13; 8; 2; 55; 22 | |
| Gateways | | 8; 9; 0; 70; 13 | 15; 16; 0; 46; 23 | |
| Library clients | | 21; 12; 0; 53; 14 | 23; 11; 0; 52; 14 | |
| Mounts | | 37; 8; 41; 0; 14 | 30; 5; 17; 13; 34 | |
| Why the last 1% were last | | Waiting for others: all were on the mounts' machines, mostly in lookups | Slower machines: all were on two of clients, of which the hosts took 55% | Creates |

An unfinished task counts in the first row with its wait until the deadline, and is missing from the phases and steps.

**The main job collapsed, in H226,** within its first 15 s. Every server then took 2,100 new connections a second, for two minutes, and logged 69,000 abandoned handshakes in all. The threads that shake hands used twice as much as the shards'.
The earlier runs had hidden this: up to 1,000 of their clients shared one dialer.

**Below the collapse, machines mostly waited, and tasks mostly waited for data that they had not asked for.**
- Gateways sent 12 to 27 MB for each task outside the waves, which asks for 1.6. They sent 3.2 to 5.1 GB/s whatever the rate of tasks. We take it that guesses fill them up to the line at which they say that they are crowded.
  A client remembers a crowd for half a second, and starts a task every 20.
- A keeper's sync took 0.5 to 1 ms, but an append 6 to 12: it waits for the slowest of three unsteady links. The limit of 40 ms ended 7 to 24 segments a second.
- In the second wave the shot's thread was 82% busy, a task's creates took 950 ms, and connections to *every* server rose from 80 a second to 420.

**The fill** took 187 s. Its 3,000 CPU-seconds on the servers would be 21 s of their 144 cores, but each has one thread for it. Half of the streams were done at 97 s, and 90% at 125. A call of 100 files took 222 ms, and the slowest 1% 995.
Servers were computing for 14% of the time, sending for 5, waiting for 65, and had 16 stolen. The last three were the three of which the hosts took most, 45 to 50%, against 1 to 2% of the first two. Nothing moved their work, since the balancer was off.

**Cold lookups** ran at 82,000 requests a second, of which half loaded a page, with one shard full. Faults of fresh pages were 15% of the shards' time.

### What went wrong in the first run
- The first fill began before the servers did, and was started again. The night's own files were made during the second's last seconds.
- `scripts/ceph-bundle` failed for want of a program that nothing uses any more, and `scripts/farm check` did not tell the check where `baton` is.

## The second table
At 13467a6c, with the mend of H226 and its threads for handshakes, appends that overlap (4de012d0), and fewer guesses after a crowd (743d78a4). These were new machines, with no files but the night's. It cost 119 core-hours.

| The main job | |
|---|---|
| A task's wait: p50; p99, ms | **3,834; 71,827,** and the mounts' 5,243; 35,914 |
| Unfinished; takeovers; **errors** | 1,382; 10; **13** |
| Machines done: half; 90%; last, s. The cold start (limit 7) | 20; 41; 72 |
| The first wave (6); the second | 29; 35; 96 and 47; 54; 67 |
| Between them (26) | 28; 63; 91 |
| Steps: p50; p90; longest, ms. Software; scene; textures; output | 264; 20,884; 90,276 and 229; 1,543; 27,432 and 218; 1,056; 26,949 and 406; 4,303; 47,093 |
| Single calls: p50; p99, ms. Lookup; read; create; `fsync` | 4.1; 13,566 and 11.7; 1,507 and 23; 823 and 94; 3,768 |
| The best 90% waited for, mean ms: lookups; reads; creates and rename; `fsync`; other writes | 3,641; 985; 851; 262; 225 |
| Up to the first wave's 90%: computing; sending; on disk; waiting; stolen, %. Servers; gateways | 17; 11; 0; 51; 21 and 17; 17; 0; 52; 14 |
| Keepers' machines; the rest of the store | 20; 12; 7; 49; 12 and 17; 10; 2; 51; 20 |
| Library clients; mounts | 27; 12; 0; 45; 15 and 46; 7; 20; 17; 10 |
| Why the last 1% were last | 95% were on four machines of clients, of which the hosts took 45 to 63% of three. They waited in the software step, for a slow server |

**The collapse is gone, and one slow server now holds up the whole farm.** The hosts took 51 and 60% of two servers, and 3 to 48% of the others. While one of the two had `assets`, the median task's scene step took 4 to 9 s.
While one had `software`, that step took 3 to 20 s, and otherwise 30 to 300 ms once clients were warm. Their shards took four to six messages for each request, and seemed only 40 to 70% busy, since stolen time does not count. The balancer even moved work to the slower one.

**Thirteen tasks of healthy clients got `EIO`** (H1742), because they expired while that server was behind. One of their machines was idle. Nothing was stale, or lost without an error.

The three changes came together, so each one's gain shows only in its own counter:

| | Before | After |
|---|--:|--:|
| New connections a second at the median server, in the waves | 2,100 to 2,300 | 160 to 310 |
| New segments a second; shards that commit through the store | 6 to 26; up to 11 | 0 to 1.7; up to 1 |
| MB that gateways sent for a task, after the first 30 s | 4.6 to 21 | 3.2 to 6.9 |

## The third table
**2,000,000,000 files** were really created, at 23355c48, and 20 million have 512 bytes of data. All servers and keepers were then killed, and started again as 87fee72d. That also sends an overloaded server fewer copies, expires no hold whose link waits unread, and has the balancer take such a server for full.
These were new machines again, with one more for the independent check. It cost 367 core-hours. Each column is one run, and **none had a wrong answer or an error.**

| | The limit | **The main job** | With three cuts of power | Pushed: 1,400 tasks a second, for 20 s after 15 | 8 clients, 6 a second |
|---|---|---|---|---|---|
| A task's wait: p50; p99, ms | 45 | **5,308; 26,345** | 10,551; 43,516 | 19,399; 65,536 | 168; 455 |
| The mounts' | | 10,486; 26,345 | 14,418; 42,205 | 15,663; 42,205 | |
| The last task ended, s after the last was due | 1.0 | 33 | 39 | 62 | 1.0 |
| Unfinished; takeovers | | 0; 0 | 0; 8 | 604; 0 | 0; 0 |
| The longest `fsync`; publish; pause of a move, ms | | 8,421; 10,924; 1,069 | 20,016; 35,188; 4,473 | 5,949; 20,705; 1,948 | 156; 161; 210 |
| Machines done: half; 90%; last, s. The cold start (6 s) | 7.0 | 10.9; 17.5; 40.0 | 10.1; 13.3; 74.7 | 13.9; 19.5; 43.3 | |
| Warm-up (34 s) | 35.0 | 35.7; 37.2; 79.3 | 35.8; 36.7; 122 | | |
| Steady (10 s) | 11.0 | 22.3; 27.8; 73.7 | 12.7; 30.9; 89.9 | | |
| The first wave (5 s, or 1.7 when pushed) | 6.0 | 16.8; 26.5; 67.4 | 32.4; 37.4; 82.4 | 48.5; 54.3; 77.2 | |
| Steady (25 s) | 26.0 | 37.0; 43.1; 76.1 | 63.1; 64.8; 81.2 | | |
| The second wave | 6.0 | 15.7; 19.6; 50.8 | 49.6; 50.0; 55.9 | 38.8; 46.1; 67.6 | |
| Steady (15 s) | 16.0 | 16.9; 18.0; 48.3 | 34.6; 35.4; 53.5 | | |
| The median task's wait: before the waves; in the first; in the second, ms | 45 | 695; 9,092; 7,279 | 625; 4,993; 23,456 | 1,605; 21,412; 18,653 | 154; 161; 236 |
| A task's steps: p50; p90; longest, ms. Software | 0 | 99; 6,520; 46,934 | 27; 270; 46,836 | 9,241; 40,259; 72,809 | 1.7; 30; 82 |
| Scene | 9 for both | 850; 6,225; 24,498 | 4,264; 27,274; 41,289 | 276; 7,092; 24,246 | 10; 32; 75 |
| Textures | | 379; 2,161; 24,156 | 265; 1,377; 34,871 | 427; 2,803; 27,978 | 2.3; 39; 166 |
| Output | 36 | 486; 2,333; 29,340 | 599; 5,099; 48,340 | 440; 2,435; 24,823 | 129; 253; 361 |
| Single calls: p50; p99, ms. A lookup that no cache answers | 1.9 | 7.3; 4,948 | 9.3; 12,714 | 4.3; 15,073 | 3.4; 17 |
| Such a read | 1.9 | 17; 2,097 | 15; 2,081 | 21; 8,389 | 7.3; 54 |
| A create | 4.1 | 38; 510 | 37; 836 | 28; 709 | 12; 60 |
| An `fsync` | 11.4 | 109; 1,262 | 108; 1,008 | 100; 1,376 | 44; 117 |
| In the servers, in the first wave: a request; an append; a keeper's sync | | 5.8; 2,097 and 5.8; 93 and 0.5; 4.1 | | | |
| What the best 90% waited for, mean ms: lookups; reads; creates and rename; `fsync`; other writes; a late start | | 2,542; 1,316; 514; 156; 101; 8 | 7,265; 1,285; 1,172; 176; 616; 15 | 9,223; 5,601; 714; 160; 461; 3,251 | 10; 24; 86; 46; 4; 1 |
| Up to the first wave's 90%: computing; sending; on disk; waiting; stolen, %. Servers | | 18; 11; 0; 53; 18 | 17; 11; 0; 49; 23 | 18; 11; 0; 50; 21 | |
| Keepers' machines | | 22; 12; 7; 44; 16 | 20; 11; 7; 53; 10 | 19; 11; 6; 48; 16 | |
| The rest of the store | | 19; 11; 2; 55; 14 | 17; 10; 2; 55; 16 | 16; 9; 1; 57; 16 | |
| Gateways | | 17; 18; 0; 53; 12 | 14; 15; 0; 58; 13 | 17; 17; 0; 50; 15 | |
| Library clients | | 28; 13; 0; 44; 16 | 25; 11; 0; 49; 15 | 25; 12; 0; 47; 16 | |
| Mounts | | 49; 8; 10; 12; 21 | 39; 6; 8; 17; 30 | 36; 6; 16; 30; 13 | |
| Why the last 1% were last | | Slower machines: 89% were on three of clients, of which the hosts took 54 to 63%. They waited in reads | Waiting for others: 58% were due in one second, while `assets` was on a slow server. 41% were on one slow machine | All were on three machines of clients, of which the hosts took 53 to 61% | Creates |

The three tables are of three sets of machines, and one slow server decides a run. So they show that the collapse and the errors went, but not that the median rose from 3.8 s to 5.3 because of the code.
All are far worse than [the 0.5 s of release 0.2.1](full-size.md), whose clients shared dialers and had witnesses, and whose servers had 8 cores. We did not run that release here.

### The cuts of power
In the first wave, at 51 to 53 s, the server of one of its shots, a keeper's machine and another of the store lost power. They were started again 8 s later. The shard was served again 2.3 s after the cut. The audit found all that the tasks had written.
The worst waits came later, with no fault. At 82 s `assets` was moved to a server of which the host then took 57%. That one lost its shard while it lived, to a server that was as slow, and the shard changed hands five times in 23 s.

**The independent check ran beside this night, and gave no verdict.** We set the clocks for the next run while its audit was being recorded, and the judge refuses a clock that goes back. We had not kept its history.

### The fill, and other loads
| | |
|---|---|
| The fill | **1,086 s.** Its 27,400 CPU-seconds on the servers would be 190 s of their cores, but 1,140 of one thread each. Half of the streams were done at 940 s and 90% at 1,019. A call of 100 files took 235 ms, and the slowest 1% 786 |
| Its machines: computing; sending; on disk; waiting; stolen, % | Servers 21; 7; 0; 59; 13, with most shards' threads full. The store 32; 14; 3; 36; 15. The last servers had more work, not slower machines. Parts traded places 173 times, and a loop of `baton move` kept two on each server |
| Cold lookups, of which 95 to 99% loaded a page | **25,000 a second,** twice, with a p99 of 5 to 6 s for 32. Each time one daemon's disk was 86 to 97% busy, a different one, and the median 13%. We take it that the calls in flight gathered there. Release 0.2.1 made 193,000, and we have not ruled out a regression |
| `fanout --clients 10000 --seconds 8 --warm-up 10 --patience 10` | **Failed.** The one write took 20 s, and 4,138 calls were unfinished. One server lost its shard twice while it lived. Those clients did not dial early |
| `flush-move --clients 2000 --rest-ms 100 --seconds 8` | The longest pause was 837 ms, and the longest `fsync` 2,157 against 345 without moves |

The fill had one takeover, of a server that could not reach the store.

### What stood in the way then
The main job is 118 times its limit, and 8 clients 3.7 times. Machines wait half of the time, so the answer is in how they coordinate. In order of what each costs:

1. **Every task needs the one thread that has `assets`, and the one that has `software`.** In each wave 3,800 to 8,900 requests waited in that one shard, while the median server was half idle, and the median scene step rose from 0.12 s to 4 or 6.
   Such a shard took four to ten messages for each request. A publish takes an asset back from 2,000 to 4,000 readers, who then all ask again. Writers waited out a lease 1,357 times in that night, of 800 sessions, where 40 clients ail on purpose.
   Moving the directory only moves the queue. It needs several servers to answer for one directory that is mostly read, or a publish that sends the new value with the revocation.
2. **Data.** Gateways still sent 3 to 9 MB for a task that asks for 1.6, and 18 MB for a cold one. The clients on the slowest machines could not keep up with that, and are the last 1%.
3. **A slow server is still given work,** by the night's own moves and by takeovers, and can still lose its shard while it lives.
4. **Six commits in turn** took 12 ms each on the idle farm and 38 under load, against 4.1. A keeper's sync is 0.5 ms of that.

## The fourth table
**2,000,000,000 files** were really created, at 7bc987e4. All servers and keepers were then killed, and started again as c19a0cb0. It has leases that lapse between bursts, stripes, and [the rules for slow servers](slow-machines.md).
`scripts/farm-run` played it in 36 minutes, for 474 core-hours. The gateways and most clients joined only at the end of the fill.

The machines were new, and **larger than the last, so not all of the gain is the code's.** Servers had 8 cores for 6, library clients 5 for 4, and eight machines had the mounts for four. Each daemon had 11 GiB of memory for 2, and kept what was written.
The hosts also took less: 8 to 15% of each role in the first wave, for 12 to 21. Each column is one run, and **none had a wrong answer, an error or an unfinished task.**

| | The limit | **The main job** | With stripes | A server and a keeper's machine lose power | Those and a second daemon | 8 clients, 6 a second |
|---|---|---|---|---|---|---|
| A task's wait: p50; p99; longest, ms | 45 | **811; 4,588;** 7,243 | 639; 4,178; 7,952 | 582; 13,566; 14,936 | 1,507; 28,836; 40,108 | 112; 354; 434 |
| The mounts': p50; p99 | | 946; 4,522 | 832; 3,768 | 651; 9,372 | 1,458; 28,049 | |
| Takeovers, returns included | | 0 | 2 | 2 | 3 | 0 |
| The longest `fsync`; publish; pause of a move, ms | | 3,284; 3,822; 882 | 3,357; 3,987; 928 | 3,301; 8,772; 1,328 | 31,969; 4,173; 6,820 | 259 for the `fsync`; a pause of 52 |
| Machines done: half; 90%; last, s. The cold start (6 s) | 7.0 | 9.9; 10.5; 13.2 | 9.6; 10.2; 14.5 | 8.3; 8.9; 18.2 | 9.2; 9.9; 17.8 | |
| Warm-up (34 s) | 35.0 | 35.4; 35.7; 36.6 | 35.3; 35.5; 35.9 | 35.3; 35.5; 36.5 | 35.2; 35.5; 37.3 | |
| The first wave (5 s) | 6.0 | 9.6; 10.1; 10.9 | 9.0; 9.7; 11.9 | 16.1; 16.3; 16.3 | 40.3; 41.0; 42.1 | |
| Steady (25 s) | 26.0 | 26.4; 27.0; 27.5 | 26.2; 26.5; 27.3 | 26.2; 26.5; 27.7 | 36.4; 37.0; 37.2 | |
| The second wave | 6.0 | 8.9; 9.0; 10.2 | 8.7; 9.2; 10.2 | 11.1; 11.6; 11.8 | 13.0; 13.8; 14.1 | |
| The median task's wait: before the waves; in the first; in the second, ms | 45 | 374; 2,437; 1,716 | 312; 1,767; 1,287 | 330; 5,070; 1,019 | 309; 6,449; 2,643 | |
| A task's steps: p50; p90; longest, ms. Software | 0 | 44; 367; 3,596 | 24; 223; 2,505 | 20; 112; 1,722 | 32; 589; 25,372 | 1.0 at p50 |
| Scene | 9 for both | 98; 726; 5,373 | 99; 770; 4,272 | 71; 3,474; 13,714 | 113; 1,160; 23,157 | 9.4 |
| Textures | | 232; 1,554; 6,068 | 179; 1,272; 5,789 | 142; 940; 11,072 | 235; 2,997; 9,521 | 8.8 |
| Output | 36 | 180; 861; 4,150 | 128; 421; 3,433 | 153; 1,893; 14,763 | 328; 7,588; 36,885 | 77 |
| Single calls: p50; p99, ms. A lookup that no cache answers | 1.9 | 2.3; 295 | 2.4; 326 | 2.5; 3,555 | 2.5; 2,589 | |
| Such a read | 1.9 | 10; 746 | 9.2; 700 | 8.1; 528 | 11; 930 | |
| A create | 4.1 | 13; 293 | 9.2; 85 | 11; 930 | 15; 4,784 | |
| An `fsync` | 11.4 | 50; 713 | 36; 598 | 44; 958 | 61; 2,425 | |
| In the servers, in the first wave: a request; an append; a keeper's sync | | 5.8; 131 and 5.8; 46 and 0.7; 5.8 | 1.4; 93 and 4.1; 16 and 0.5; 2.9 | | | |
| The best 90% waited for, mean ms: lookups; **reads;** creates and rename; `fsync` | | 97; **650;** 172; 96 | 92; 521; 92; 67 | 405; 381; 285; 99 | 598; 756; 728; 182 | |
| The last 1% | | 288; **3,848;** 632; 260 | 530; 3,777; 463; 227 | 9,812; 1,025; 1,383; 113 | 2,426; 733; 27,698; 679 | |
| Up to the first wave's 90%: computing; sending; on disk; waiting; stolen, %. Servers | | 12; 7; 0; 67; 13 | 14; 8; 0; 68; 10 | | | |
| Keepers' machines | | 26; 13; 6; 39; 15 | 29; 14; 7; 42; 8 | | | |
| The rest of the store | | 27; 14; 2; 45; 11 | 28; 15; 2; 48; 7 | | | |
| **Gateways** | | **27; 30; 0; 30; 13** | 26; 28; 0; 34; 12 | | | |
| Library clients | | 35; 14; 0; 43; 8 | 33; 13; 0; 45; 9 | | | |
| Mounts | | 36; 7; 34; 12; 12 | 31; 6; 32; 19; 12 | | | |
| Why the last 1% were last | | All waited in reads. 36% were on three machines of clients, of which the hosts took 34 to 47% | 77% were on four such machines | 96% were of one shot, and due in the two seconds of the cut | 90% were of four shots, and waited in creates | |

**The targets are missed.** The p99 is 4.6 s for 1, and 13 times that of 8 clients for three. Through the cuts of power a task waited 15 s for 5.

The queue at the shard that all tasks read is gone: the busiest thread was 72% busy in the waves, and the median scene step fell from 850 ms to 98. Stripes cut a create's p99 from 293 ms to 85. The median task gained a fifth with them, but the next night, without them, did as well.

### The cuts of power
The server of a wave's shot lost power at 50 s, and the others within 3 s. They were started again after 20 s, and a daemon took 10 s more. A daemon's disk keeps its unsynced writes on these machines, and a keeper's does not. The shard was served again 1.6 and 2.4 s after the cut.

**The independent check gave its verdict** beside the night with two daemons down. Of 358,005 calls none was lost, stale or doubled. Four changes of names passed their bound of 4 s, by up to 2.3 s, just after the shard had gone home in the second wave. We kept its history, and set no clock while it recorded.

**Two shards then made no change for 30 s (H1860).** We had overlooked that a keeper's machine has a daemon too. Three placement groups of metadata had both daemons, and so took no writes. Each of the two shards waited for an operation on the store, and its drains stood still until one daemon was back.
We take it that a run of its log had fallen into such a group. A run is written again under the same name, where a record of the older log has six places. We did not see which object it was, and both began in the second of the first cut, which chance explains badly. With one daemon down, no shard was seen to stall.

**With one daemon down, tasks of four shots still waited 10 to 14 s (H1861).** One of those shots was on the dead server, and by their numbers a second. Another's tasks waited in lookups of the scene step, while an idle shard had 1,720 requests waiting.
The successor was 70% busy at 56 s, and the balancer moved three directories from it with pauses of a second. From 59 s no shard had a queue, yet the median task of three of those shots ended at 64 or 65. We suspected the clients' own patience, and [a later search](bugs/H1861-takeover-in-a-wave.md) found no sign of that.

**Twice a living server lost its shard** (H1744), for "cannot reach the store". In the night with stripes, others could read its index for a second while it could not, and it had the shard back after 4.6 s. The other was slow, and left its shard with the successor for 90 s. No shard changed hands back and forth.

### The fill, and other loads
| | |
|---|---|
| The fill | **815 s,** with no takeover. No part had to be moved by hand, now that two on one server do not trade |
| Cold lookups, of which 99% loaded a page | **156,000 a second,** and 162,000 after the daemons had dropped their caches. So their memory gained nothing: the disks were a quarter busy both times. The busiest shard was under 60% busy, and 32 lookups took 27 ms at p50 and 545 to 1,081 at p99 |
| The same, with the eight daemons that were below 55% of their speed as no group's primary | 210,000, and a p99 of 305 ms. So the slowest daemons are the limit. The shards' threads would allow about 480,000 |
| `fanout --clients 3000 --frozen-percent 1` | The writer waited 2.3 s, and 2.4 at most. A read lease is 2 s |
| `fanout --clients 10000` | **8.3 s,** and 8.4 at most, with 3.4 requests for each reader and write. There was no takeover, and under 140 new connections a second. That server passed 250,000 to 350,000 segments a second for as long, and resent up to 25,000 |
| `flush-move --clients 2000 --rest-ms 100` | The longest pause was **350 ms,** and the longest `fsync` 969. Its p99 was 602 ms, and 598 without moves |
| `storm --clients 4300 --rest-ms 100`, with 60 moves a minute | 47,000 operations a second and 4.3 messages for each, with and without moves. The p99 was 46 ms, and the longest pause 236 |

We believed that all of these clients dialled early, as mounts do. [The flag did nothing](wave-on-machines.md#full-size-without-the-files) for library clients then.

### What the tunnels bound
One thread carries all of a machine's packets. It is full at about 300,000 segments a second, counting its own, and at about 380 MB/s. That bounds the writer among 10,000 readers, and the busiest gateway of a wave. Sending was over half of the gateways' work.

### What stood in the way after the fourth
1. **Data.** Reads are 63% of what most tasks wait for, and 76% for the last 1%. Gateways sent 5 to 7 MB for each task, which asks for 1.6: 4.7 GB/s between the waves, and 11 in one. Their machines then had 30% to spare, and the fullest 12.
   At 1.6 MB a wave would need 5.6 GB/s. We have not measured how much of the rest is guesses, and how much whole blocks or a cache of 96 MiB. That is the next thing to do.
2. **A takeover in a wave** costs the shard 2 s, and some tasks 10 or more (H1861).
3. **Packets for each reader of one file,** which no stripe or move can spread.
4. **The slowest daemon,** for cold lookups.

## The fifth table
**2,000,000,000 files** were really created, at 7f2a7313. All servers and keepers were then started again as 43eda29a. Its gateways [send parts of blocks](parts-of-blocks.md) and share their load, its shards spend less on a crowd, and its balancer [empties slow servers](bugs/P7701-wave-on-a-slow-server.md).
After two nights, 473f4427 ran on the same machines and files, as a control. It has none of that. All of this cost 370 core-hours. [Three more nights](wave-on-machines.md#full-size-without-the-files) at full size came before it.

The machines were new, and of the fourth table's sizes, but **their hosts were busier.** In each night 14 to 17 of the 24 servers fell below half speed for 5 s or more, against 3 to 6 an hour earlier. The control's p99 was 8.8 s here and 4.9 there.
**The benchmark differs too:** from 1e834740 on, its library clients really dial early. What that gains is not the file system's, and we did not measure it apart. The mounts always have.
Each column is one run, and **none had a wrong answer, an error or an unfinished task.** [The reports](fifth-table-reports.txt) are kept.

| | The limit | **The main job** | **Again** | The control, 473f4427 | 8 clients, 6 a second |
|---|---|---|---|---|---|
| A task's wait: p50; p99; longest, ms | 45 | **533; 11,403;** 12,947 | **672; 14,156;** 16,605 | 717; 8,782; 11,025 | 121; 311; 372 |
| The mounts': p50; p99 | | 619; 9,896 | 741; 9,437 | 918; 6,095 | |
| The p99 without the one or two shots that were last | | 3,700 | 7,051 | 6,109 | |
| Takeovers, returns included | | 0 | 2 | 0 | 0 |
| The longest `fsync`; publish; pause of a move, ms | | 2,427; 4,549; **8,408** | 4,115; 7,180; 1,487 | 4,172; 3,909; 849 | 120; 168; 67 |
| Machines done: half; 90%; last, s. The cold start (6 s) | 7.0 | 8.3; 9.1; 14.0 | 7.3; 7.7; 10.3 | 8.2; 8.9; 14.8 | |
| Warm-up (34 s) | 35.0 | 35.2; 35.4; 36.1 | 35.3; 35.6; 36.6 | 35.2; 35.4; 36.3 | |
| The first wave (5 s) | 6.0 | 7.5; 7.8; 11.1 | 15.8; 15.9; 16.5 | 8.8; 9.7; 14.5 | |
| Steady (25 s) | 26.0 | 26.2; 26.5; 27.9 | 26.3; 26.5; 27.8 | 26.3; 27.1; 28.5 | |
| The second wave | 6.0 | 14.2; 14.6; 15.1 | 19.9; 21.9; 22.0 | 15.1; 15.8; 16.5 | |
| The median task's wait: in the first wave; the second; between them, ms | 45 | 975; 839; 315 | 1,752; 985; 326 | 1,798; 1,471; 427 | |
| **The mean wait in reads** then | 9 | **591; 243; 152** | **354; 457; 162** | 1,289; 635; 245 | |
| A task's steps: p50; p90; longest, ms. Software | 0 | 23; 94; 1,413 | 32; 113; 2,084 | 60; 476; 7,037 | 1.6 at p50 |
| Scene | 9 for both | 75; 397; 9,336 | 93; 1,854; 14,695 | 90; 559; 5,038 | 11 |
| Textures | | 103; 485; 9,995 | 110; 434; 12,324 | 135; 895; 8,094 | 3.7 |
| Output | 36 | 180; 913; 12,694 | 203; 2,122; 16,262 | 217; 1,243; 10,041 | 86 |
| Single calls: p50; p99, ms. A lookup that no cache answers | 1.9 | 3.2; 262 | 3.2; 1,516 | 3.1; 301 | 4.1; 29 |
| Such a read | 1.9 | 7.6; 211 | 7.4; 208 | 7.2; 459 | 6.1; 51 |
| A create | 4.1 | 15; 586 | 17; 1,671 | 16; 1,221 | 6.4; 26 |
| An `fsync` | 11.4 | 48; 635 | 51; 676 | 58; 1,122 | 36; 106 |
| The best 90% waited for, mean ms: lookups; reads; creates and rename; `fsync` | | 115; 229; 168; 65 | 321; 258; 287; 77 | 122; 480; 201; 96 | 12; 19; 48; 39 |
| The last 1%: the same, and other writes | | 471; 391; **8,574;** 586; 1,747 | 1,687; 418; **4,209;** 291; **8,463** | 471; 1,408; 4,959; 635; 1,927 | |
| In the first wave. From the gateways, for a task: MB; requests; kB from the store | 1.6 | 3.2; 33; 24 | 3.9; 21; 14 | 4.3; 20; 66 | |
| MB/s of one gateway: least; median; most | 117 | 44; 157; 267 | 34; 125; 249 | 85; 177; 300 | |
| A bare round trip from a gateway: p50; p90; p99, ms | 1.9 | 2.5; 8.2; 33 | 1.7; 4.8; 23 | 2.0; 16; 175 | |
| In the servers: a request; an append; a keeper's sync | | 5.8; 93 and 4.1; 23 and 0.4; 2.0 | 5.8; 93 and 4.1; 46 and 0.5; 2.9 | 5.8; 93 and 4.1; 23 and 0.5; 2.0 | |
| The busiest shard's thread, % | | 84 | 83 | 84 | |
| Up to its 90%: computing; sending; on disk; waiting; stolen, %. Servers | | 11; 7; 0; 72; 9 | 14; 8; 0; 63; 14 | 12; 7; 0; 70; 11 | |
| Keepers' machines | | 27; 14; 7; 48; 4 | 24; 13; 7; 47; 10 | 27; 14; 7; 47; 5 | |
| The rest of the store | | 28; 14; 2; 45; 10 | 22; 11; 2; 55; 9 | 26; 13; 2; 49; 10 | |
| Gateways | | 27; 24; 0; 41; 7 | 18; 18; 0; 56; 8 | 23; 25; 0; 43; 9 | |
| Library clients | | 33; 13; 0; 44; 10 | 26; 11; 0; 54; 9 | 33; 13; 0; 46; 8 | |
| Mounts | | 36; 6; 17; 32; 10 | 25; 5; 9; 53; 9 | 33; 6; 28; 24; 9 | |
| Why the last 1% were last | | A slower machine. All were of one shot, which the night moved to a server of which the host took 55% | The same, of 62% | Waiting for others: 92% were of two shots, which seem to have shared one full thread | Reads and creates |

**The aims are missed:** the p50 is two to three times the 250 ms, and the p99 over ten times the second. **The p99 is worse than the control's in both runs.** With one run of the control, and a p99 that one move decides, we cannot say whether the code has a part in that.

What did gain is reads. Their mean wait in the waves fell by more than half, the queues at the gateways' links are gone, and a wave takes a third as much from the store. The one wave that met no starved server was 90% done after 7.8 s, against 9.7 for the control and 10.1 in the fourth table.

### Moves to a starved server (H7702)
Every other move of the night takes the busiest shot to the next server in turn, whatever its speed. Three of the four waves had such a move reach a server of which the host took over half. In the control none did.

- In the first night that move began in the job's first second, and **paused for 8.4 s.** The 1,980 clients came to the importer at once. Its machine then resent 3,500 segments a second, a bare round trip to it took 30 to 250 ms, and other servers gave up their handshakes with it. We take it that the exporter's connection was among those, but its log does not say.
- In the second night's first wave the pause was 1.5 s. The importer then served 2,000 to 6,000 requests a second, fell silent, and lost its shard while it lived (H1744). The shard came back 36 s later.
- In its second wave the pause was 0.9 s, and the importer served 3,000 to 4,600 requests a second for 10 s.

The balancer moves nothing that is in use during a wave, so it left those shots there. It made 100 and 126 moves of its own in the two nights, against 28 in the control. The median one paused for 88 and 133 ms, and the longest for 0.6 and 1.0 s.
These runs do not show what emptying slow servers gains. With 3 to 6 such servers in a night it is a few moves, and with 14 the takers often turn slow themselves.

### The fill, and cold lookups
| | |
|---|---|
| The fill | **942 s,** with no takeover. Half of the streams were done at 860 s, and 90% at 923. A call of 100 files took 222 ms, and the slowest 1% 651 |
| Its machines: computing; sending; on disk; waiting; stolen, % | Servers 17; 6; 0; 68; 9, with the busiest thread full. The store 34; 15; 3; 39; 10 |
| Cold lookups, of which 99% loaded a page | **56,000 and 80,000 a second,** and 74,000 for the control between them. 32 lookups took 62 to 68 ms at p50, and 1.9 to 2.7 s at p99 |

That is half of the fourth table's 156,000, for either build. In the first of these runs the busiest shard was 57% busy and the busiest disk 54%. The slowest daemon ran at 26% of its speed, and the median one at 76. We take it for the limit again (P1745), but did not repeat the trial without it.

## What stands in the way
1. **A hot directory on a starved server** decides the p99, at 8 to 16 s (H7702). Such a machine is full of packets at a third of the usual requests, and then can hardly give the directory away.
   Nothing that we have built spreads one job over several servers unless an operator stripes its directories, or keeps a move from going to a slow server.
2. **The shot's one thread.** A job's 1,980 tasks come within 0.7 s and make about 30,000 requests. A healthy thread answers 11,000 to 14,000 a second here, so the job takes it over 2 s. Even the best of the 28 jobs had a p99 of 2.0 s.
3. **Round trips in turn,** for the p50. Between the waves the median task waits 315 ms, with servers, gateways and clients two thirds idle. Of the mean, 14 reads take 150 ms, 8 lookups 115, five creates and a rename 85, and the `fsync` 40.
   A bare round trip takes 2 ms, 6 at p90 and 30 at p99, since the hosts pause these machines. So 30 calls in turn meet several pauses, and a commit waits for the slowest of three keepers. Eight clients on the idle farm wait 121 ms.
4. **The gateways' processors.** A task in a wave costs them 21 ms of a core, of which the tunnel has 9. A request costs what 27 to 45 kB cost, so sending less saves little of that, and they still send twice what is asked for.
5. **Slow machines of clients.** Each has 1.5% of the tasks, so one of them is a p99. In the first wave of the main job that was 4 s.
6. A takeover in a wave (H1861), packets for each reader of one file, and the slowest daemon are as they were.

We also do not know why library clients make 900 new connections a second between the waves, now that their links stand.

## 20,000 clients, on paper
That is 4.65 times the farm: 3,300 tasks a second, and 16,300 in a wave. These follow from the fourth table's costs for each task, and leave half of everything spare.

| | Measured with 4,300 | 20,000 would need |
|---|---|---|
| Gateways | 5.4 MB and 14 ms of a core for a task in a wave | 88 GB/s and 230 cores, which is 56 cards of 25 Gbit/s. With only what is asked for, 26 GB/s and 17 cards |
| The store | 5.3 writes for a task. 56 daemons were 40% busy in a wave | 86,000 writes a second, and 210 such daemons |
| Servers | 33 requests and 9.8 ms of a core for a task | 540,000 requests a second and 160 cores, so 40 to 48 servers of 8 cores |
| Keepers | 5,700 appends a second, with 7 disks half busy. Group commit bounds that for each shard | 14, for 48 shards |
| One shot | 2,500 tasks a second for a thread | 16 stripes, if a whole wave is one job |
| The assets | 56% of a thread, and 117,000 segments a second, in a wave | Six servers, to which the balancer can deal its subdirectories |
| Links | A server allows 160 KiB for each, and a handshake takes 0.5 ms | 3.2 GB on each server and gateway, and 10 s of a core when one restarts |
| One file that all read | 3.4 requests for each reader and write | 68,000 requests at one thread, which is 2 s at 35,000 a second, before any tunnel |

**All but the last row can be bought.** That one needs a revocation that carries the new bytes, or one that other servers pass on.
