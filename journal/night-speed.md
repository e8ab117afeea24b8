# Where a render task's wait goes

Through four mounts on RADOS the night's p99 fell from 99 ms at `baseline` to 76 ms at `f45390b`, and its median from 70 to 48
(medians of three runs in turn; all are in [benchmarks.md](figures-on-one-machine.md)). In turn with CephFS, at 2,408, and the local disk, at
5.8, the same binary had a p99 of 138. And on a slower machine `54d06f2` [lost 30%](figures-on-one-machine.md#a-slowdown-since-cb54441)
to the earlier `cb54441`, for a reason that we have not found. This is what was tried, and why the gain is not larger.

## The profile

    BATON_LOG=baton_mount=trace scripts/bench --on rados --keep-logs LOGS night --tasks-per-second 3 --seconds 30
    journal/scripts/night-profile LOGS

One run at `ffea25e` on a quiet machine, with a median wait of 61 ms:

| A task waited for | Times | ms in all |
|---|---|---|
| Five creates and a rename: one log append each | 6 | 25 |
| `fsync`: an upload, then an append | 1 | 7 |
| Blocks and small files that the mount had not read before | 9 | 7 |
| Other requests to a server | 5 | 1 |
| The rest: 364 FUSE requests, mostly absent names, answered from the mount's cache | | about 20 |

We had expected moves and revocations to make the tail. They are the smaller part: the four worst tasks all began in the
first 1.3 s, with colder caches and slower appends, and 60 moves a minute later added a sixth to the p99. We also expected a create to be slow in our own code. Traces of both ends
showed about 0.5 ms outside the append, revocations included. An append takes 1.8 to 2.3 ms in a tight loop, and more
when RADOS's threads have gone to sleep.

Measuring was the hard part. In one sitting on an otherwise idle virtual machine the same binary had medians of 126
and 61 ms, as its host's other guests came and went. Only runs made in turn mean anything, and some trials below
drowned in that.

## Kept

**Short log records in an attribute** (`91ca83d`). BlueStore writes and flushes an object's data, and then commits its
metadata with a second flush. An attribute rides in the second. `rados bench -t 1 -b 600`, one run each: 2.31 ms as
data, 1.94 as omap, 1.80 as an attribute. Switched on and off in the night, it was lost in the noise (output step 52 and
69 ms with, 46 and 139 without). It costs a second place to look on every read of the log, and `rados get` shows
such a record as empty. [Segments](log-segments.md) have since replaced it.

**A second append without the timer** (`d77e60f`). Appends start 1 ms apart, and Tokio's timers add up to another. A
lone task could pay that when its rename followed its own `close`. Kept by argument; not measured apart.

**A closed file rests for 60 to 125 ms** (`ff4e25e`). In a trace from a busy disk, an append that shared the store
with the last image's upload took 15 ms, and one without took 3. Now the three plain images go up together once the
task has moved on, unless a reader, a rename, a lock or a sync wants them. In turn, at a load of 60 to 95, the output
step's median went from 53, 46, 44 ms to 47, 38, 36, but the worst task from 134, 158, 189 to 135, 191, 224. It costs
that much longer in which a closed, unsynced file dies with its mount, within the second that was promised, and a reader
who comes at once waits for the whole upload.

**Two misses fetch a directory's other small files** (`9f9a256`). The texture step's median fell from 16.5 to 6.8 ms.
It is a guess, so it takes at most 16 MiB and a sixteenth of the cache that is still free, two requests at a time. It
costs reads that nobody may want. A full cache never guesses, nor do the benchmark's library clients with their 8 MiB,
so it does nothing for the night of 4,300 clients.

Earlier, with what numbers survive:

| Change | Measured |
|---|---|
| Fetch a block of up to 1 MiB whole (`d9dff22`) | texture step 69 to 37 ms, and 148 to 70 in a second pair. It reads 512 KiB for 64 KiB of tiles |
| [Lean listings](lean-listings.md) | a cold wave's p99, 7.3 to 1.6 s. Probably why mounts now make a seventh more requests than at `baseline` |
| [Overlapping appends](pipelined-log.md) | output step 72-82 to 62-63 ms, on separate machines |
| Rename without first asking about the new name (`bda2c0b`) | one request fewer; no timing survives |

## Failed

A FUSE request costs 15 µs on a busy machine and 35 to 55 on an idle one, where each side wakes a sleeping core. Two
ways to keep cores awake, as the software step's median in two rounds of a noisy sitting:

| | ms | Mounts' CPU, s |
|---|---|---|
| Neither | 24, 22 | 3.0, 3.2 |
| The reader spins for 100 µs after a request (`84ea347`, removed in `a4acfc5`) | 20, 33 | 3.8, 4.3 |
| A thread of idle priority spins on the caller's core (forty lines, never merged) | 44, 53 | 6.7, 7.9 |
| Both | 29, 40 | 6.7, 7.3 |

**Whole-program optimisation** (`lto = "fat"`, one codegen unit) took seven minutes to build instead of a minute and a
half, which every `make run` and `make test` would pay. It was tried only together with mimalloc, which was kept
(`88a05d9`). The pair made no difference to the night that we could see (medians 85 and 184 ms against 107 and 109).

## One server's rate, which stays a miss

A saturated shard's profile is flat: no function has more than 6% of a create, and the time is cache misses in a dozen
tables, and system calls. We meant to send a file's release together with the next create, but the client already
sends them back to back. What helped was **huge pages** for the server's heap (`3c90756`). In turn, at a load of 45, on the
directory store: lookups a second 22,500 and 23,700 without, 29,500 and 29,600 with; creates 21,100 and 15,900 without,
22,000 and 19,500 with. It costs a busy server 35 to 50 MB, so no other process gets them. The target for creates needs a
core that does not log a hold and its release for each empty file, or several shards in one server.

## Not tried

- **Answering a create before it is durable**, as CephFS does, would remove six of the eight writes, and is the only
  way to halve the wait. A successor would have to wait for every client to replay what it had been told, or `O_EXCL`
  could have two winners, and one dead client would then hold up every takeover. `-o buffer_names` does it where it is
  safe, in a directory that one mount has to itself, which a shot's frames are not.
- **Names that outlive the lease in the kernel**, guarded by their directory's attributes. Modules are drawn from
  2,000, so in a run of 30 s about half of the lookups would still be new. And a notice that is stuck behind a
  directory's lock could no longer be waited out.
- **Opens without a request** would save 56 of the 364, but the open is where stale pages are dropped.
