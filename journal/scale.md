# What only separate machines showed

The figures are in [docs/scale.md](figures-on-many-machines.md). Each is one run, because a minute on 154 machines is ten core-hours. So where two runs differ by
less than about half, believe the mechanism and not the number.

## We guessed that the metadata servers would be the limit
At 664,000 calls a second they used a third of a core each. Clients answer 94% of calls themselves. What ran out was bandwidth, in three places.

### A server's link, filled by our own guess
With only 10 s to warm up, the first launch wave sent the software step's p99 to 12 s. Servers lost touch with each other, one was taken over, and the
independent check counted 114 calls beyond their bound. [A listing with data](lean-listings.md) is priced for one client: 400 KB now, to save requests later. But 4,300
clients reach that point together, and those bytes queue on the same link as the renewals of leases.

A shard now sends at most 32 MiB a second of data that nobody has asked for (aaac1b5). A client that is declined gets its one file, and asks again later.

| A cold night of 40 s | Before (289b415) | After |
|---|---|---|
| Servers that sent over 100 MB in some second | 14 | 2 |
| Software step, p99 | 946 ms | 404 ms |
| Task, p99; longest | 4.2 s; 22.8 s | 3.4 s; 11.2 s |
| Requests | 1,816,000 | 1,878,000 |

Other commits lie between the two. The price is 3% more requests, and that one client can no longer read small files from one shard in bulk faster than that.

### The daemon that has the popular texture
RADOS reads from an object's primary. A block never changes, so any replica that has it is right, and only the primary may say that it is missing (917ae65).
With 540 clients on 8 daemons, the textures' p99 was 144 ms from any replica and 221 from the primary, and the task's 602 against 1,655. The output step differed
most, which reads do not explain, so much of that is noise. We kept it for the arithmetic: three daemons share the load.

### Logs queued behind frames
A log append waits behind whatever its daemon is writing, so a burst of frames delays every create and every lease. We gave the metadata daemons of its own.

| Daemons for metadata alone | Output step, p50 | Slowest replay in the partition | Calls beyond the bound |
|---|---|---|---|
| None of 64, before the ration | 243 ms | 0.9 s | 114, seen after the wave |
| 12 | 406 ms | 3.9 s | 15, those we looked at in the partition |
| 18, and the warden's fix below | 260 ms | not recorded | 1 |

**Twelve was worse than none** for creates and takeovers: they ran at 85 to 95% of their cores. 24 logs are thousands of tiny replicated writes a second, and since
[a log lives in one placement group](frozen-store-daemon.md), its replay is read from one daemon, at 3 to 4 ms a record when that is busy. The run that would have
shown the ration without a pool apart was lost to full disks, so we cannot say how much of the gain is whose.

## A shard taken over twice
In the partition one survivor took two shards. An idle one asked for the second at once, before its replay had ended, and its clients waited through two replays, 11 s in all.
Evening the load now waits five read leases (0550776).

## Smaller things
- **The cache ignored its limit** when every page was popular: second chances never ran out, up to the 64 MiB that waiting work may borrow. We noticed because a million
  files behind a cache of 500 KiB were as fast as from memory (40766bc).
- **One client in thirty crashed as it ended**, in librados, whose globals are destroyed while its threads run. `baton` now leaves by `_exit` (1702011). Programs that use
  the library on RADOS should end with `baton_store::exit`.
- **Three stale reads were the clocks.** `fanout` reported reads 53 to 60 ms after a newer write, with 50 allowed. We measured the clocks: three readers' were 71 to 76 ms ahead of
  the writer's. They are now set before each run, and the allowance was cut to 10 ms. No run has reported one since.

## Lookups did not scale because one server was flattered
We had put half of the loss down to slow machines. One quiet machine shows the same fall with every server saturated and evenly loaded, and **one server alone shows it too**: with the same
720 calls in flight, it answers 117,000 a CPU-second over 180 connections and 68,000 over 720. In the first column of the plot, each client's four calls share a packet and a
system call. At 24 servers each goes to a different one. Half of a profile is then the kernel's, and our largest function is 6%. No request goes to a wrong server, and
shard 0 has no more than the others.

We changed nothing. Holding answers back to share a packet needs a second answer for the same client, and there is none. Sending from a second thread might win a quarter,
the share of `send`, for more CPU. [docs/scale.md](figures-on-many-machines.md#lookups) has the runs, and a control that failed.

## Not solved
- **A busy subtree's pause is 1.5 s here**, against 0.1 s on one machine. It has 2,000 clients to tell and to link again, through a tunnel. We did not get to profile it.
- **A cold lookup reads 111 KB.** We tried pages of 16 KiB on one machine, among 500,000 files: 70,000, 78,000 and 95,000 requests a second, against 113,000, 122,000
  and 143,000 with 128 KiB. A name and its inode then lie in different pages, so there were three to four times as many reads, and twice the store's CPU. That set is small enough for requests
  to share a page's load, which favours large pages; the run among 4 million did not end in the time that we gave it. On a thin network small pages may still win. Compressing a real page saves
  half with LZ4, for 45 µs of the shard's thread on each load, and two thirds with zstd, for 160. That would not reach the target over those links, and would cost on faster ones. We kept the size.
