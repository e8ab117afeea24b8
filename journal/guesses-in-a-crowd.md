# Guessed blocks in a crowd

## The problem
At full size, with 200 tasks a second, the gateways sent 17 to 20 MB for a task that asks for 1.6. They sent 3.5 to 4 GB/s whatever the rate of tasks, and reads were the largest part of a task's wait.

A client stopped guessing while a gateway [said that it was crowded](full-size.md#who-can-know-that-there-is-a-crowd), and remembered that for half a second. A task reads in bursts, so its client had always forgotten.
Thousands of clients thus kept the gateways just at the line, which on those machines was also the speed of a link. Two tiles of two textures were enough to ask for all 64 MB of them.

## The options
One run each on a busy machine, with debug builds, six gateways and 68 tasks. The bytes are all that crossed loopback, so trust those and not the times.

    scripts/bench --mounts 0 --tls on --gateways 6 night --clients N --tasks-per-second 4 --seconds 10 --warm-up 0 --client-cache-mib 96

| Files of over 128 KiB are guessed | 30 clients: MB; clients' CPU, s; textures' p50, ms | 5 clients |
|---|---|---|
| For any reader | 2,208; 4.7; 18 | 805; 2.1; 8 |
| Only for one that has read such a file whole | 1,290; 3.3; 43 | 610; 1.8; 17 |

The second is the commit "Guess large neighbours only for a reader that takes files whole". It saves two fifths of the bytes. But where bandwidth is free, the guesses halve the wait for textures.

So a client keeps the first rule until it hears of a crowd, and then follows the second for five minutes.

| Not built | Why |
|---|---|
| No guesses at all for a long time after a crowd | One `cp -r` can make a gateway crowded by itself. It would then wait for each file in turn, though it uses every guess |
| A reader that begins at offset 0 counts as reading whole | A real texture's header is there. Only the benchmark's tiles would have been told apart |
| Only the stripes that are asked for, in a crowd | By arithmetic: at 3.5 ms and 120 MB/s, four tiles in turn take 16 ms, and their whole block 8 |
| A lower line at the gateway | It also makes clients hedge later, and a second flag is a change of the wire |

## What the rest is made of (H1743)
In [the fourth run](where-the-time-goes.md#the-fourth-table) the gateways still sent 5 to 7 MB for a task. So we had each client note every fetch with its cause, and every stripe that a reader then used.
The probes and the trials are in [a patch](scripts/fetch-probes.patch) to `78ff799d`, and [a script](scripts/fetch-probes.py) sums them. The patch also gives a small night the farm's 43 shots, and tells a client whether there is a crowd.

Each row is one run of five renderers with 24 tasks each and 96 MiB of cache, as on the farm. The machine was very busy, so there are only counts. Five clients are too few for packs, so software is not in it.

| MB a task | In all | Waited for | The rest of those blocks: used; unused | Guesses: used; unused | Fetches waited for | Artists and audits |
|---|--:|--:|---|---|--:|--:|
| **Library.** No crowd was heard of | 8.57 | 0.52 | 0.97; 0.49 | 1.50; 5.09 | 6.8 | Included |
| After a crowd, as between waves | 3.86 | 0.45 | 1.86; 0.98 | 0.09; 0.49 | 7.6 | 1.97 |
| The same with 256 MiB | 3.86 | 0.44 | 1.86; 0.98 | 0.09; 0.49 | 7.6 | 1.86 |
| In a crowd, as in a wave | 3.37 | 0.53 | 1.86; 0.98 | | 9.0 | 0.58 |
| The same, with only the stripes that are asked for | 2.39 | 2.39 | | | 38.1 | 0.56 |
| **Mounts.** No crowd was heard of | 7.14 | 1.47 | 0.32; 0.32 | 1.40; 3.62 | 6.9 | Included |
| After a crowd | 6.22 | 1.29 | 0.89; 0.73 | 0.91; 2.39 | 8.7 | 0.34 |
| In a crowd | 3.79 | 2.20 | 0.89; 0.70 | | 12.2 | 0.13 |

A mount also serves audits, and what it waits for includes the kernel's read-ahead.

- **We had suspected the cache and read-ahead, and both are innocent.** After a crowd at most 0.05 MB was fetched twice, and our own read-ahead fetched under 0.01.
- **1.6 MB was never within reach.** A stripe of 64 KiB is the least that can be checked against its hash, so tiles of 16 KiB and pages of 4 make it 2.4.
- **Whole blocks waste 1 MB, and save 29 round trips.** At the farm's 3.5 ms those are 100 ms of each task. They stay.
- **Guesses went on after a crowd.** A client still had its first credit, which is a third of its cache, and each wait earned 256 KiB. The kernel reads all of a small mapped file, so every mount passed for a reader of whole files. And an artist who looked at one frame was sent others.
- **In a wave nothing is guessed,** so no rule for guesses can help there.

| After a crowd: MB a task; fetches waited for | Library | Its artists and audits | Mounts |
|---|---|--:|---|
| As it was | 3.86; 7.6 | 1.97 | 6.22; 8.7 |
| The crowd takes the credit | 3.78; 7.1 | 1.22 | 5.06; 9.0 |
| A wait earns 64 KiB | | | 5.42; 9.3 |
| **Both** | 3.50; 7.9 | 0.74 | 4.17; 10.4 |
| Both, with 32 KiB | 3.45; 8.1 | 0.64 | 3.99; 10.9 |

We took 64 KiB, which is what a request is taken to cost elsewhere in the client. Only the first crowd in five minutes takes the credit, so a large copy that crowds a gateway by itself keeps what it has earned since.

**It has two costs,** each counted once.
- The first `tar` after a crowd waited for 265 of 600 files of 20 to 400 kB, and by sorted names for 322. It had been 4 and 15.
- Packages of software are paid from the same credit. With 60 cold clients, a task made 13 reads of packs for 5, with 0.38 MB for 1.16. That is what it did in a crowd already.

`78ff799d` and this change then ran in turn on an idle machine with 32 cores, by `journal/scripts/manual-figures night streams crowd`. Here the gateways decide what is a crowd.

| | Before | After |
|---|---|---|
| 400 library clients, 4 gateways, 60 tasks a second: GB on loopback | 17.7, 17.5, 17.1 | 16.6, 16.3, 16.7 |
| A task's p50; p99, ms | 94, 55, 52; 412, 156, 125 | 55, 55, 55; 181, 145, 136 |
| 100 of them, 2 gateways, 100 a second, which is a crowd throughout: GB | 10.4, 10.2, 10.5 | 10.4, 10.2, 10.5 |
| p50; p99 | 84, 35, 34; 291, 168, 149 | 37, 36, 35; 168, 156, 145 |
| The cold night through four mounts: p50; p99 | 98, 122, 97; 175, 208, 186 | 129, 104, 97; 206, 169, 184 |
| The textures' p50 | 20, 24, 20 | 26, 21, 20 |
| Writing 512 MiB; reading it elsewhere, s | 1.30, 1.24, 1.12; 0.73, 0.80, 0.74 | 1.30, 1.06, 1.22; 0.89, 0.68, 0.73 |
| A cold `diff -r` of `/usr/include` after that, s | 5.0, 3.0, 4.0 | 5.0, 4.9, 3.9 |

**So that machine shows 5% fewer bytes, and no change of any wait.** Its clients ran five tasks each on six shots, so most of their bytes are first reads. The host was busy in the first runs.
Two loads of mounts failed to show anything. Eight mounts at 60 tasks a second waited 5 s on both builds for want of slots, with 2.9 GB each, and 60 mounts passed that machine's limit on groups of fanotify.

By the counts, between the farm's waves a mount would fetch a third less and a library client a tenth, and in a wave the same. That has not been run there, and **H1743 stays open.** A wave's 3.4 MB a task have to be bought as gateways.
