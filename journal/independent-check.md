# Judging histories without a search

The check in `testing/check` was written from the design's promises and the documents, without reading the cores,
the nodes or the I/O crates. It has to say, for millions of calls, whether any of them got an answer that a promise
forbids, and to show why in a few lines.

## No general linearizability checker

The usual tool searches for an order of all calls that a model accepts. I did not build one, for two reasons. Our
promises are not plain linearizability: an unsynced write of a silent client may be invisible for a while and then
appear, or never appear, but may not land on top of a later write. And a failed search gives a long prefix, not a reason.

Instead every written value is unique and names its call. Each promise then comes down to a few calls whose times no
order can explain, which sorting finds, and those calls are the witness. Judging 93,000 calls took 0.16 s in a debug
build. The price is that only workloads designed for it can be judged: registers, logs, and names that are never reused.

A write has two moments. It is *placed* when it returns: later writes come after it, whatever happens. It is *due*
when it returns too, unless its own client was in trouble before it synced; then it is due once a sync vouches for it
or another client has read it. Promise 2 and coherence are about "due", and promise 4 is about "placed".

## Faults excuse as little as possible

Each fault is written into the history with one of a few effects, and the judge knows nothing else about it. A fault
at a server excuses time, and never a missed write or an error. That keeps the judge small, and lets a history come from
machines whose faults are caused from outside.

A busy machine stalls processes and disks by itself. Rather than widen the bound of promise 5 until that never
matters, the run measures such stalls (over half a second) and enters them as faults, where the report shows them.

## A power cut on one machine

Killing processes keeps the page cache, so it cannot tell whether the directory store syncs. The store therefore gets
an ext4 of its own on a loop device, which is shut down without flushing its journal. In a trial by hand that lost an
unsynced file, emptied another and undid an unlink. It does not test the disk's own cache, and RADOS daemons are only killed.

## Is the judge right?

Two controls. `tests/planted.rs` breaks every promise by hand, and pairs each bad history with its nearest lawful one.
And three recorders on one tmpfs, which keeps all these promises, made 93,000 calls without a complaint.

## A second reading

The documents had grown, so the promises were listed again from scratch. The first check had never made a buffered name, waited
for a lock, mapped a file, or run `gc` beside a writer; and it would have passed a lock that stayed taken for ever. It now has 19
promises instead of 14, and 21 threads a client instead of 12.

**Other ways to sync need no new judge.** `O_SYNC`, `msync`, `-o sync_close` and `--no-loop` are recorded as the call and a `Sync` of
the same length. My first version let that stand-in use up the one report of a lost write, and condemned the real `fsync` that
reported it. The history now marks it.

**A client that buffers names gets a workload of its own.** Letting it run the ordinary one would have meant excusing lost names
and write-lease waits all over the judge. I still missed one place: `rmdir` of a directory that it had just made rightly waits out
its write lease.

**"Wakes after its log was trimmed" did not.** The fault paused a server for 35 s and hoped. A log is trimmed about every thousand
records, and moves soon left that shard idle. The fault now keeps a shot on the shard, and looks in the store before it wakes the
server. Fences are never trimmed, which cost me a second attempt.

**I loosened a bound, and took it back.** Renames through mounts took up to 14 s with no fault at all, against a documented 4 s.
Four causes were fixed, and semantics.md then allowed two things more: a path waits for the changes ahead of it on its mount, and a
change of names may take one more read lease. I made the judge follow (35dc979). A review pointed out that only the first is Linux's
doing, and that the second lowered a limit to fit the system. So the original bound is demanded again, as "prompt names". The excuse
for waiting behind others stayed wider than it should be until the third reading.

**The common failure hid a rare one.** A report shows three witnesses for each reason, so hundreds of slow renames covered an 18 s
stall at a server. And part of the slowness was the check's own: it timed a create, a rename and an unlink as one call.

The control was repeated with the new load: 559,000 calls on tmpfs, and no complaint.

## A third reading

The documents had withdrawn three excuses, and the judge had two of its own that no document gave.

| Was excused | Now |
|---|---|
| A client cut from the store counted as silent: it could wait, lose writes and hold others up for a write lease | It is one fault, worth 4 s, and nothing more |
| `ESTALE` for a rename of a directory that another client had just moved | Never |
| Any call with a path, behind any slow change of names on its mount | Only if the path passes through a directory that the change locks, or both rename between directories |
| A slow read, which might have had to open its file | The recorder notes when it did not |
| A `syncfs` that hid a lost write, if any call of that client had failed meanwhile | Only if a `syncfs`, or an `fsync` of that file, had failed |

The third paid at once. The next full run (fa53179) condemned a rename of 4.20 s which an unlink in another directory would have excused.
I considered recording every system call's paths and times, which would be exact. But a call that never returns would have to be written down
beforehand, and so would all the others. The judge works the paths out from the call instead, and takes every choice where chance chose.

**New calls got new threads**, four of them and slow ones, so that the old threads make the same calls from the same seeds. They punch holes, share
locks, write to files without a name, and use `O_DIRECT`, `sendfile` and `seekdir`. Inode numbers needed no new call: every `stat` of a frame
already had one. The control on tmpfs made 467,000 calls, and no complaint.

**I left out that writes are written back within a second.** Every client calls `syncfs` about once a second, so no write stays buffered for long
enough to tell, and calling it less often would have weakened promise 1.

## A fourth reading

Ordinary system calls broke four of the five promises, and the check had passed them all. It had never made most of those calls, and where it had, the judge looked away.

| Was excused, and not listed | Now |
|---|---|
| An `fsync` vouched only for writes through its own descriptor, and for none after an error | Every sync that succeeds vouches for all earlier writes of its client to the files that it covers |
| A `syncfs` vouched for nothing once any sync had reported an error | The same |
| Every published file had been synced first, so a rename never had a loss to hide | Drafts are published without a sync, in three ways |
| A truncate that failed or never returned might take effect at any later time. One such call excused **every empty read of that file for the rest of the run** | It takes effect before it returns, or before its dead client's lease ends |
| A full store excused `EIO`, and any error of a read or an unlink | Only `ENOSPC`, and only for calls that need room |

The concessions that remain are all in [testing.md](../docs/testing.md#what-the-judge-concedes) now.

**One rule got looser, because the promise changed.** The judge used to demand that a loss be reported once and never again. A second `fsync` that succeeds is exactly
how a loss gets hidden, so the documents now say that it is reported until it is mended, and the judge follows. A lost append can never be mended, so after its first expiry a client's
`syncfs` may fail for the rest of its life. I considered replacing such clients, but a replacement is a fault that excuses others. Instead, a sync that fails ends the time in which a write
is at risk just as one that succeeds does, so that client's later writes are still due when they return.

**How does a history show that a client expired?** The first judge only knew when one *may* have, which is enough to excuse an error and useless for forbidding a change. The clock will not do,
since outages and takeovers stop the lease. But when another client gets a lock that this one never let go, it has expired. So each client holds one lock for as long as it can,
and lets go only after a sync has failed or been slow. A holder that let go on a timer would have done so while frozen, and an unlock in flight proves nothing. The threads that
truncate, map and idle need not know of the lock: the judge fences every descriptor of that client, those of the old workload too. The lock is mostly on another server than the files.

**Extremes are faults that excuse nothing.** They have rounds of their own, and are left out of the default deck, so that the old rounds deal the same faults from the same seeds. The new threads have new
numbers and new files for the same reason. Stories of a million calls check their own answers and record only a step every 20 ms, which is enough to time each call.

**There are two kinds of full.** I first demanded that reads and unlinks never wait for a full store. The old fault takes every free block from outside, and then no unlink can be made durable, nor
can a writer be asked to flush for a reader. It stays as it was, and counts as an outage. In the new one a client fills the store, which leaves the reserve, and there reads and unlinks keep their bound.

**A child process closes every file.** Starting the process that is to die with its lock would have flushed every descriptor of the load, and taken their errors. The thread that starts it has a table
of descriptors of its own.

**The control caught my own bug, expensively.** On tmpfs a write at offset 2^62 does not fail, and one from a null pointer lengthens the file. The readers then read zeros until the machine's memory ran out.
A read to the end of a file now stops at 1 GiB, and fails the check.

**Does it catch them?** One round of three faults on the binary from before the fixes (`--faults expire-mount,full-store,isolate-client`, 630,179 calls) broke nine promises, where the old check had found nothing in
a like round of 1,461,942 calls. It showed expired truncates and writes that took effect, files published and linked without their data, syncs that hid a loss, synced appends cut off, false ends of file, a
shuffled append, writes undone by a mapping, `st_blocks` too small, and locks that outlived their process. A lost directory object read as a missing file.

**What it found after the fixes.** A mount without a loop device made its writes durable, but `splice` and `sendfile` still ended before them. And `syncfs` on such a mount does not cover stores into a mapping, which
Linux leaves no way to mend; the judge concedes that now.

**A killed server kept its port** because the harness waited for the wrapper that sets the server's clocks. It now reaps the whole process group.

## The first full run of the extended check

This section was written for 617e31f, and "not fixed" and the like speak of that commit and of its judge.

The figures are from the one run of `scripts/check-promises` on 617e31f, with default options: 18,499,520 calls in 18 rounds, with 4,624 moves of
whole trees and 201 faults. Five clusters shared 32 cores, at a load of about 200. **It failed: sixteen rounds kept every promise, and two on RADOS
[broke three](#what-it-broke). No read was stale, and no write that a sync call had acknowledged was lost.** The bugs in the last column were found earlier, by this check or by other tests.

| Promise | How it was attacked | Answers checked | Faults survived, above all | Bugs, and their fixes |
|---|---|---:|---|---|
| **1 durable.** What a sync acknowledged survives crashes, and everyone sees it | `fsync`, `fdatasync`, `syncfs`, `O_SYNC`, `O_DSYNC`, `msync`, `umount`, `-o sync_close` and `--no-loop`, each read back after later crashes. Every round ends with a power cut and a reading of everything | 988,370 | Kills, power cuts, old and empty disks, `gc` | Buffered writes were dropped in a long outage (57a94a8) |
| **2 fresh.** A read after an `fsync` sees it, across moves; nothing once read is unread | Unique values in cells and logs, read through long-lived descriptors while the directory moves | 2,714,763 | Frozen and cut-off readers, a deposed server that wakes | The kernel kept an old end of file (6f59fee, a316372) |
| **3 monotonic.** Size and mtime never go backward | `stat` and `fstat` from every client during writes | 1,097,426 | Clocks wrong by minutes, jumping by an hour | The kernel kept the old size after a killed caller's write (65f2f97), and during our own (90e238f) |
| **3 granted.** No write passes its grant | A client speaks the protocol by hand, and flushes past its grant in three ways | 1,475 | A move or takeover between grant and flush | |
| **4 leased.** A silent client's late writes never land on its successor's | Clients fall silent with dirty buffers while others write the same bytes | 2,289,089 | Frozen, cut off or killed past the write lease; evicted; revoked | A client waited at a frozen server until it had expired (0662ef1) |
| **5 bounded.** Every sync keeps [the bound](../docs/semantics.md#how-long-a-call-can-take) | Each is timed against the formula. Faults outlast the bound, so waiting for their end fails | 861,328 | All | A client cut from its owner was slow to try another way (8ce8a68) |
| **exactly once.** Changes apply once and in order; appends are atomic; nothing undoes `truncate` or `utimensat` | Shared logs with records of 64 bytes and 512 KiB; a client that replays old messages | 654,968 | Reset connections, lost packets, takeovers | A read returned bytes that another client had truncated (a13c6d2) |
| **coherent.** Without a sync, a read sees every write that has returned | Buffered cells and logs, two cells in one page; punched holes; replaced and exchanged files, links, owners, extended attributes | 4,100,934 | All but those that strike the writer | The kernel kept a name during our own change (5de0141). A reader missed a writer that was slow to find its server (d91684a, b17ae64, 8d1ad19) |
| **intact.** Every byte read was written there | Contents depend on writer and place; files of up to 1.5 MB | 9,111,554 | Old, empty and damaged disk caches; `gc` | |
| **names.** Changes of names are atomic and have one winner; listings are exact; no cycles; stable inode numbers | Files are renamed and linked across shards while others chase them. Five ways to race for a name; `rmdir` against a create; two directories renamed into each other; listing a directory as it splits | 16,689,589 | All | |
| **buffer_names.** Buffered creates are seen at once, have one winner, and are durable after a sync | Archives are unpacked while others look, list and race for the same names | 303,936 | The unpacker killed, frozen, cut off or evicted | |
| **unlinked.** An open file outlives its names | Opened, unlinked elsewhere, and first read some 20 s later; or written to | 58,054 | Takeovers, lapses, `gc` | |
| **mapped.** A mapping lags by a moment at most | Long-lived mappings of files that others store into, and `sendfile`. Allowed: 0.6 s | 438,819 | Mounts cut off | |
| **locks.** One holder, unless shared; free once released or expired | `flock` and range locks, tried and waited for. Every refusal needs a holder | 199,298 | Holders and waiters killed or frozen, moves, takeovers | A handle that had lost its lease could not unlock (38ef4e9) |
| **revoked.** A revoked mount's calls fail within seconds | Its credential is revoked under load | 9,739 | | |
| **reported.** No sync, rename or link hides a lost write | Clients lose writes to expiry and to a full store, and then sync and publish again | 139,492, **2 broken** | Expiry, eviction, a full store | |
| **full store.** Reads and removals go on | A client fills the store | 462,423 | A full store | |
| **contained.** Damage is an error for what it held, and nothing else | A directory's object is removed or corrupted | 492 | Lost and damaged directories | |
| **no failure.** Only expiry or a full store fails a call | Every error needs such a cause | 18,499,520, **1 broken** | Outages longer than the write lease; one-way cuts from the owner; a full store | Small files took the log's last room (ff60a42). `ESTALE` in a directory that had moved (a62a4dc). `syncfs` reported one eviction twice (23771c2) |
| **no hang.** All other calls keep the bound | Each is timed | 18,018,080 | All | A reader's lease grew with each move (596716a). Readers waited for a writer that had no store (86beb1a), and twice for a dead one (abd96d3) |
| **prompt names.** So does a change of names | Each is timed | 605,601, **1 broken** | All | Renames starved (d950535, c83dcb7, 1724da4). Mounts waited for each other's kernels (1a555db, b1f2ad0, 27e6daa, 1e13d2e). A minority deposed a healthy server (e854f03) |
| **sound.** Nothing crashes, and `fsck` finds nothing | `fsck` during the load, and `--deep` after it. The count is of faults | 201 | All | A server crashed when it took a shard for the second time (3a139b2) |

### What it broke

| Broken | Run and round | What happened |
|---|---|---|
| reported, twice | This run, `rados-combined-1` | A mount expired and lost two appends. All of its 194 later `syncfs` calls failed, as they should. Then it was unmounted. `umount` cannot return such an error, so it succeeded, and the mount's process logged the loss as it ended. The check takes a successful `umount` for a sync. Either it must look at how the process ended, or the promise must be kept in another way; we have changed neither |
| no failure | The same round | A change of owner failed with `EIO` on a mount that had learned of its expiry 6.4 s before. The likely cause is that one old descriptor made the mount refuse `fchown` on all descriptors of its file. It [no longer does](old-nodes.md) |
| prompt names | This run, `rados-extremes-0` | A rename of a directory took **4.14 s** against a bound of 4, with no fault but a file of a million extents being rewritten. The likely cause is that [such a rename flushes all of its mount's files](../docs/limits.md#calls-that-can-be-slow-or-late). **Not reproduced** |
| locks | A single round on 37948a2 | A process that held an `fcntl` lock was killed just after its mount was cut off. The mount let a dying process go after 2 s, while its lock was still held. It now [waits until the lease is over](old-nodes.md#callers-that-are-killed) |
| no hang | e854f03, `directory-combined-2` | A mount's append was waiting, as it may, for a killed writer's lease. One read of that file on the same mount waited with it, for **20.15 s**, behind [a lock in Linux's FUSE](time-bound.md#one-that-we-could-not-fix). **This is not fixed**, and the judge still counts it as late. It was one call in 18 million, so a run that does not meet it, like this one, does not show that it is gone |

### What a fault costs

This section is from the run before, on 23771c2. On 617e31f the longest `fsync` with a server killed, paused or cut off was 2.39, 2.67 and 3.08 s, and 7.57 s with a frozen RADOS daemon.
That run's report also shows changes of up to 84 s and a read of 7.8 s with no fault, all of which the judge accepted. [The fifth reading](#the-calls-of-84-s-and-78-s) looked for those calls.

The longest calls, in seconds, that met no other fault, with default leases. The bound for one fault is 4 s. A recorded change may be up to three calls.

| Fault | Store | Times | `fsync` | Any other change | Opening and reading a cached file |
|---|---|---:|---:|---:|---:|
| Server killed | directory, RADOS | 5, 3 | 2.12, 2.12 | 2.35, 2.30 | 0.28, 0.22 |
| Server paused | directory, RADOS | 5, 3 | 2.19, 2.22 | 2.86, 2.63 | 0.77, 0.92 |
| Server cut off | directory, RADOS | 4, 3 | 2.42, 2.16 | 2.69, 2.29 | 1.02, 0.94 |
| Two of five servers cut off | directory | 2 | 2.38 | 2.55 | 1.32 |
| Server deaf to the store | RADOS | 1 | 2.51 | 2.74 | 0.14 |
| Client cut from its owner | directory | 2 | 1.29 | 1.33 | 0.45 |
| Client cut from the store | RADOS | 1 | 0.43 | 1.50 | 0.07 |
| RADOS daemon killed | RADOS | 3 | 0.45 | 0.87 | 0.33 |
| RADOS daemon frozen | RADOS | 3 | 8.53 | 8.54 | 6.42 |
| None | directory, RADOS |  | 0.70, 0.46 | 1.78, 1.50 | 0.14, 0.24 |

With three RADOS daemons, each holds a copy of everything, so a frozen one stalls every writer until Ceph gives it up, and readers of cached files
once their leases have run out. A killed one costs under a second. While all servers or the store are away, calls wait for as long as that lasts: here up to 33 s.

The call that came closest to its bound was a change of names while a server restarted: 3.18 s of 4. On RADOS it was a read while a server was cut off: 3.15 s.

### Earlier runs

Six full runs came before this one, and all failed. None had a wrong read or lost anything synced. [The journal](time-bound.md) says what the calls waited for.

| Commit | Calls | Load | What broke | Fixed in |
|---|---:|---|---|---|
| 1eb9faf | 12,986,944 | about 150 | 13 late calls, three of them syncs; up to 16.3 s | 8ce8a68, and the next row's |
| 7caf007 | 14,699,382 | 110 to 170 | 10 late calls, up to 11.7 s | 7ace692, 86beb1a, 93ff35d, 6300060, 1e13d2e |
| fa53179 | 9,176,839 | up to 420 | 2 late calls, up to 4.62 s, and a server crashed | c1fc84a, 1724da4, abd96d3, 3a139b2 |
| f45390b | 17,785,311 | 130 to 229 | 4 late changes of names, up to 4.15 s, with two servers cut off | e854f03 |
| e854f03 | 18,153,469 | up to 179 | A read took 20.15 s. An evicted mount's `syncfs` failed a second time | The read: **not fixed**. The `syncfs`: 23771c2 |
| 23771c2 | 15,729,905 | up to 179 | A restarted server found its port taken, which cut one round short | 2d26a42, 1252248 |

On 7caf007 a killed RADOS daemon also held an `fsync` for 22 s: [another had not yet recovered](frozen-store-daemon.md#a-killed-daemon-that-cost-22-s) (4753bc2).
[On separate machines](figures-on-many-machines.md#faults-under-that-load), with older code and real power cuts, the check also found late calls and no wrong answer. That was not repeated.

**The bound on changes of names was once widened after this check broke it, and [then put back](fuse.md#the-bound-was-widened-and-put-back).**

Single rounds before that run
had found five real defects that the simulator and the tests had not: a stopped client that showed a write which it had refused, a file that was reopened while its hold
was being released, `fsck` hanging on flow control, a dial that hung after a resignation, and a directory's rename that waited for unrelated mappings. Three of the
five came in with fixes for other defects. We had guessed that a 24 s move was waiting for a dead client, and that was wrong: it was `fsck` that stood still.

## A fifth reading

An expiry or a briefly full store corrupted SQLite databases, and the check had passed both faults. It had run no real program, it ran with the fast paths off, and it
excused whatever a full store did to unsynced writes.

| Was excused | Now |
|---|---|
| While the store was full, any client's unsynced writes could be missed or lost | They are due when they return. A read may fail instead, and only `stat` may miss them, because `rm` must get past its lookup |
| A full store could hold a call for as long as it lasted | Every call keeps the bound, unless a server is lost meanwhile. So a removal or a lock may now fail where it used to wait, once the reserve is gone |
| A sync could give `ENOSPC` for ever after the store had once been full | Only while it is full |
| A failed sync ended the time in which a write was at risk | Not if the store refused it, since the write is still on its mount and can go with the lease |
| `ESTALE` from any call of a client that may have expired | Only through a descriptor of a file that can lose its last name |
| Buffered names could be lost to a full store | Only with the lease |

**Real programs keep records that are stamps.** A commit inserts its own stamp, and a new process lists them all after `integrity_check`, so one rule covers SQLite in
both modes and the mapped counter. I drive the `sqlite3` shell over a pipe rather than link the library, because the process must be one that can be killed and starved, and
whose descriptors can outlive an expiry. Three things that I had to learn about SQLite shaped the rules.

- It reports a read that fails with `EIO` as "database disk image is malformed". So no complaint is proof by itself, and one is excused if the process overlapped an expiry or a full store.
  Real damage stays, and the next process reports it with no such cause. Only "the mapping went back" is never excused.
- A killed mount keeps its lock on the index of a write-ahead log until its lease ends, and SQLite takes that lock to mean that the index is current. "One mount at a time" therefore
  includes a dead one, and the next mount in a seat first waits for those locks.
- With witnesses, only `synchronous = extra` makes the removal of a rollback journal durable, and that removal is the commit.

One hazard is left in on purpose. A process that has lost its locks may still remove its journal by path, and so remove its successor's. That harms the database only if the successor is killed in
the same transaction. `journal_mode = truncate` would avoid it, but the default mode is the one that people run.

`git` gets a new repository each time. It syncs no directory, so losing three servers may rightly leave it broken, and a lasting repository would have been excused for the rest of the round.

**Every client that buffers names now runs the whole load.** The second reading had avoided that, but with the option on nearly everywhere, nobody would have been left to make names. The
excuses are in one place, `judge/creates.rs`: a create is unseen only while its own client is in trouble, and lost only with the lease. A change may wait out a write lease only in a directory where the silent client had just
created. One mount in four keeps both options off, and for it and for the other library nothing is excused.

**Losing three servers is judged by undoing answers.** I first meant to teach each checker about lost changes. Instead, one pass turns an answer into "no answer" if it was given in the last second, its client had
not synced since, and its client reported a loss or died. Reads count too, so a mount that only saw a lost change and keeps quiet breaks a promise. The checkers are unchanged. On 3dd44ad, a round with a power
cut and with four of five servers killed had 212 such answers among 1,400,989 calls; judged without that pass, it had reads of overwritten values, so answers really were lost, and reported. The price is that
any mount may expire in such a loss. A round without witnesses still demands that losing every server expires nobody.

**Two concessions, both forced by Linux.** A truncate by path counts as new if another call of its mount was ahead of it, had the file or a directory on its path locked, and waited through the expiry itself. At first a lookup counted too, which excused every truncate of a frozen mount, although lookups share their lock. And `umount` may succeed after
a loss if the mount's process then exits with status 1 and says why. Waiting for that exit would let a healthy mount flush after `umount` had returned, so only a mount that a fault has struck is heard out. The others are killed at once, as before.

### The calls of 84 s and 7.8 s
The run on 617e31f reported a change of 84 s and a read of 7.8 s "with no fault". Its histories had not been kept, so I ran such rounds again.

The change was the report's mistake. The story of a million extents is one recorded call of a million steps, each held to the bound, and the table gave the length of the whole. It read 12.91 s in a round on 3dd44ad,
and 0.64 s once it counted steps.

A read has no steps, so the judge can have accepted it in only one way: behind slow calls of its own mount. The report now names the longest calls that met no fault, and the third round that I ran
for the purpose showed such reads, of 5.93 and 4.70 s. They were by `copy_file_range`, 14 s after a mount had been killed. Linux makes that call wait behind a write of the same file, a write may wait out a dead
mount's lease, and the table takes a kill to be over after 4 s. That is lawful, and it is the likely cause, though I cannot prove it of a history that is gone.

But there was a hole too. Any change of over half a second excused a read on its path, even one that began long after the read, so a stream of them could have excused a read that was stuck. A change that
overtakes a read must now take over 2 s to count.

### What it found
Single rounds on 3dd44ad, on a busy machine, showed the defects that the new parts were written for:

| Fault | What the check said |
|---|---|
| A full store | A commit to a write-ahead log that had been acknowledged was gone. Reads missed writes that had returned, calls waited for as long as the store was full, and `ENOSPC` went on afterwards |
| An expiry or an eviction | The mapped counter went back. `integrity_check` found a database with a write-ahead log corrupt. `fchown` failed through a new descriptor, which is probably the failure that 617e31f's run left unexplained |
| None, with a mount in a pid namespace | A failed asynchronous write cut off other mounts' synced appends. A lock outlived its killed holder |
| A killed mount | io_uring on other mounts still ended before the dead mount's committed appends 3.8 s later |

My first load did not find the corrupt database in four rounds with twelve expiries and evictions. Its transactions were one line each, and it ended a process that was refused a lock, which is what an expired one is told.
The defect needs an idle mapping from before the expiry, and a process that ends while another is inside a transaction. With those, one expiry was enough.

It also found three defects in the fixes as they were being made, all with no fault: the rollback of a failed write could still cut off a synced append, one store into a mapping reached other mounts in pieces, and
a mount in a pid namespace failed honest truncates with `EAGAIN`. And once in 1.7 million calls, a mount still found the target of its own rename missing after another mount had seen the rename.

Once full stores kept their writes, nothing was lost or stale under one, but whole subtrees could not be read while the log was refused, and a few calls were late by less than a second. Two rules of my own were wrong,
and I corrected them: a truncate that was refused may wait at its server, where it fails reads of its file, and a page fault cannot say `ENOSPC`. In one round, a store into a mapping and another mount's simultaneous write of the same
bytes left a mixture of the two. semantics.md allows that, and the judge does not.

## The first full run with real programs
`scripts/check-promises` on 6d6921f took 17 minutes: 8,459,714 calls in 21 rounds, with 3,135 moves and 235 faults. **It failed in 13 rounds.** Builds and other tests shared the machine, at a load of 300 to 380 on 32 cores,
so its late calls prove little either way. Nothing synced was lost, no `read` was stale, and SQLite, git, tar, rsync and the mapped counter were right in all 65,095 of their checks.

| Broken | Times | What it was |
|---|---:|---|
| bounded, no hang, prompt names, locks | 21, 147, 60, 2 | Late calls, the worst of those shown 10.5 s against 4. We did not trace them |
| full store | 443 | Reads that needed no kept write failed while the log was refused. Mended by 9346a03 |
| intact | 10 | [A store into a mapping was mixed with another mount's write](mapped-pages.md#a-mixture-that-the-check-finds). Open |
| coherent | 1 | `sendfile` missed an append that its writer was keeping for a full store. Open |
| no failure | 1 | `ftruncate` gave `EAGAIN` in a pid namespace. One cause is mended in d9fbbd4, and a race remains |
| sound | 1 | `fsck` called a file with kept writes nameless, because it could not read it. Mended in 38f29af |

We then repeated four of the rounds that had failed on 79548f0, with the same seeds, two at a time beside `make test`: `directory-alone-0` to `-2` and `directory-combined-2`. They made 10,746,191 calls under 78 faults.
No call was late. Three rounds kept every promise, and one met the mixture twice. The whole script has not been run on that commit.

## A sixth reading
**No mount of those runs had long names.** The check made itself process 1 of a pid namespace, so that the kernel would end all that it had started. Since 5a30370 a mount
takes long names only in the first pid namespace. Each mount warned of that in its log and carried on, and we noticed only while reading a log for another reason. For the same cause, every mount had behaved as if it could not see all of its callers.

| To keep the mounts in the first pid namespace | Why not |
|---|---|
| Start only them outside the check's namespace | A process cannot enter its parent's, so a second supervisor would have to start, signal and reap them |
| A cgroup | It outlives a check that is killed, and changes the machine |
| **A UTS namespace as a mark, and a janitor that kills whatever has it once its pipe from the check closes** | The janitor can itself be killed, and then leaves the cluster running |

The script now fails a round in which no mount says that it has long names.

A review had found the judge wider than the promises in three places.

| Was excused | Now |
|---|---|
| Any read of names, once the log was refused | Only one of a name, or of a listing, that somebody had changed since a second before the refusal |
| A truncate, `chmod` or `close` on a full store | The first two only once the reserve is gone, and a `close` only if it is a sync |
| After `umount`, a mount that had ever been frozen could finish its work, and any word of a loss excused all of its files | It is heard out only if it may have expired since its last `syncfs`, and vouches for each file that it does not name. Two new extremes unmount after an expiry and on a full store |
| After three servers died, any client could fail calls and lose writes | Only one that had made a call since its last `syncfs`, and whose next did not succeed. It loses writes only if that call was a change |
| `EINTR` from `ftruncate`, which Rust's `set_len` hides | Only on the mount that cannot see its callers |

The fourth rule is weaker than it looks. We wanted to demand an unsynced *open*, but the first write through a descriptor takes its hold early too, and under this load every client has just written. So it is the `syncfs` that tells the clients apart.

Two rules were wrong. A lock whose release had failed was held to be free a write lease later, although its client had been revoked and all servers then stood still for 29 s, in which no lease runs. And the trial of a long append took a short read for
a short file, although a read of several megabytes that meets an expiry halfway returns what it has, and leaves the error to the next one.

## Two full runs with long names
Both took about 19 minutes, and **both failed**. Builds, emulated kernels and other tests shared the 32 cores, at a mean load of about 400. The second came after the corrections to the check
below, and had its stores in memory and a higher priority, which did not make the machine quiet. In neither was a read stale or a synced write lost, and no real program found fault.

| | e023622 | 722e871 |
|---|---:|---:|
| Calls, moves and faults | 8,842,894, 3,454 and 233 | 8,235,675, 3,807 and 245 |
| Rounds that failed, of 23 | 18 | 16 |
| Late: bounded, no hang, prompt names | 88, 332, 123 | 30, 139, 49 |
| Errors without a cause | 5 | 1 |
| Rounds abandoned | 1 | 0 |

| What happened | Whose fault | Since |
|---|---|---|
| A mount that was frozen on a full store woke 18 s after there was room, believed the refusals that had waited for it, and failed other mounts' reads with `ENOSPC` | Ours | Fixed in 046d62a |
| In both runs, reads of a file took up to 4.8 s once the store stopped refusing. They waited for a kept store, which waited for a dead writer | Ours | Fixed in 9ed3268 |
| `umount` of an idle mount gave `EBUSY`, because the mount was making a call on itself | Ours | `umount` tries for 3 s (722e871), and the check now unmounts by the same script |
| `ftruncate` gave `EAGAIN` in a pid namespace, with no fault | Ours. [The limits](../docs/limits.md#reads-writes-and-mappings) admit it, and the judge does not | Open when this was written |
| In three rounds, reads stood still after a mount was replaced, for up to a minute | The check's | See below |
| A listing in parts took up to 11 s | The check's, at least in part: it timed about ten openings and dozens of `getdents` as one call | Each part is timed by itself |
| Two bursts of late calls in the first run, of up to 19 s | The machine's: each struck two or three separate clusters in the same seconds | |
| All the other late calls. Most of those shown were renames between directories onto a name that all six clients replace | Not traced. The machine is the likely cause, and only a quiet run can show that | |

**A load can block itself.** A store into a page that is being written back waits, and that write-back may rightly wait out a dead mount's lease. The calls that stood still beside it had nothing in common
but that they needed memory. Their stacks showed them in `mmap` and `mprotect`, behind one thread in `fuse_page_mkwrite`: Linux holds the address space's lock through that wait. They had not reached the file system, so the
dirty mapping now has a process of its own, which shares the descriptor. Our first probe saw nothing, because it looked for the load by its command line, and reading that takes the same lock.

### A review of changed tests
Every change to a test or to a rule of the judge from 0870241 to 9ed3268 was reviewed by somebody who had not written it. Most were stricter than before, or followed a promise that had changed. These were not, and were put right:

| Had become weaker | Now |
|---|---|
| The size at which the large tests must pass in other kernels had fallen from 20,000 to 2,000, with no reason given | 20,000 |
| All tests of losses were skipped in a user namespace | The two that need no root run |
| One late write-back excused every later mixture of a simulated run | Only until the next that is in time. Of 4,683 reads in 1,400 seeds it excuses 62 instead of 715, and all pass |
| Kept writes excused a failed look at a symbolic link, and three excuses of a `stat` had no planted history | They do not, and each has one |
| The story of a rename that stops halfway had been turned round, and a test of mappings no longer timed its last syncs | Both directions run, and the syncs are timed |

The two concessions to Linux stand. That for a call held back through an expiry needs a lock on the path of a job's file, which this load never takes, so only planted histories use it.
That for `umount` reads only what the mount says as it ends, and holds it to every file that it does not name. The rules for a lock whose release failed, for a short read of a long append, and for a queue that a kill ends
replaced rules that were wrong, and excuse no more than they must.

Three things remain wider than we would like. A mount that cannot see its callers may fail a truncate of kept writes, which is a third concession. Once a server is lost while the log is refused, any call may fail, since the history does
not say which shard a call needs. And `scripts/test-kernels` accepts a known failure by its name, so a wrong answer in one of those tests would pass for it.

## Reads that waited on their own mount
Two quieter runs left a few late reads, listings and syncs. They had five causes.

| Late | Cause | Since |
|---|---|---|
| Reads of a mapped file, 4.1 to 4.8 s, just after the store stopped refusing | Ours. 9ed3268 let each *request* give up on a stuck keeper after a second, and one read on a mount makes several | The second is counted for the keeper (c299d16) |
| Two reads by `copy_file_range`, 5.5 and 8.5 s | The judge's. It counted the write ahead of a copy only if that returned first. These returned about 0.1 s later, as a synchronous write can, since it lets go of the inode before it syncs | See below |
| A plain read, 8.5 s, behind its own mount's append | In all likelihood [the limit that we could not lift](time-bound.md#one-that-we-could-not-fix): another thread began to read the same page 2 ms later. The bound leaves it out, and the judge did not | See below |
| Listings in parts, 4.5 s | The check's. A part takes about as long as a whole listing, 0.2 s on that machine, and there are about ten | None was late once each was timed by itself (6407e3d) |
| `syncfs`, 4.6 s, while programs were starved | Probably Linux's. A `close` keeps the inode marked as being synced while it waits for its write-back, and `syncfs` waits for that mark. We reproduced a wait of 2.5 s, in which the closer had been woken and had not run | [A stated limit](../docs/limits.md#threads-that-run-late). The judge does not concede it |

No history of calls can show that a read met a locked page. To excuse every read that another had overlapped would have excused most of those that run beside a waiting write. So the load
looks at where a slow read's thread sleeps, and the judge leaves out only the time in which that was the inode's lock and a write of its mount was under way (1fb8d1e).

We first took the plain read for one with `O_DIRECT`. It was not: the mount itself has a descriptor bypass the page cache if the file is contended when it is opened.
And we first blamed `msync` for the `syncfs`, but starving that held up nobody.

## Four runs on 22 cores
These are all the full runs since those two. Each had the default seed, its stores in memory, and 22 cores for its five clusters, at a load of about 270 where we looked. Builds and other tests used the other ten cores.
The first also shared its own with emulated kernels and builds, and the second for a minute with two more clusters. Fixes came between each run and the next.

| | 9ed3268 | e9759d2 | 0d36ac0 | 2be49d7 |
|---|---:|---:|---:|---:|
| Calls | 11,897,916 | 15,084,911 | 15,132,353 | 12,815,308 |
| Moves, under 245 faults | 4,696 | 5,690 | 5,704 | 5,096 |
| **Rounds that failed, of 23** | **5** | **5** | **2** | **1** |
| Late: bounded, no hang, prompt names | 2, 5, 2 | 0, 5, 1 | 0, 0, 0 | 0, 0, 0 |
| Other answers condemned | 0 | 77 | 188 | 1 |
| Longest wait with no fault, queues included | 5.32 s | 5.02 s | 2.62 s | 3.55 s |

| Run | What happened | Whose fault | Since |
|---|---|---|---|
| 1, 2 | Late reads and listings, and a `syncfs` | [See above](#reads-that-waited-on-their-own-mount) | |
| 1 | Two changes of names took 4.0 and 4.3 s, behind their mount's rename | The judge's | It compares steps with steps (0d36ac0) |
| 1, 2 | On RADOS, a call and a sync took 4.7 s. A call took 4.0006 s after a power cut, in which RADOS stalled for 0.8 s | Not traced | |
| 2 | A library client's rename of a directory took 5.0 s with no fault | [Ours](slow-renames.md) | Fixed in 9142bc0 |
| 2 | A lock was refused 77 times after its holder had died, 3 ms after its mount | The judge's. It took that death for an answer of the file system's | The lock may last its lease (4786dd8) |
| 3 | An unmount on a full store named two lost files only by their ids, so 186 reads lacked writes for which it had vouched | Ours. It looked for their paths by listing directories, which can fail just then | Fixed in 9f6d06c, unless the kernel has forgotten the name too |
| 3 | Just after a stall of 75 s, `sendfile` and `copy_file_range` missed unsynced appends from its start | [Ours](old-sizes.md#an-outage) | **Not fixed.** The promise was narrowed and the judge was not, so any run can fail for it |
| 4 | `copy_file_range` missed an unsynced append from just before four of the five servers were killed. It began 2.6 s later, inside that outage | The same | Not fixed |

In none of the four was a synced write lost or missed, and no real program found fault. In the last, the call that came closest to its bound took 3.51 s of 4, and no `fsync` took over 2.6 s
when one server was killed, paused or cut off. The longest change then took 4.37 s, which includes its wait behind others of the same mount.

### A second review of changed tests
Somebody who had written neither the product nor its tests read every change to the judge and the check's load from 722e871 to 2be49d7, and the changes to other tests that had been reported. Two did not stand.

| Change | Verdict |
|---|---|
| A read is excused while it is seen at its inode's lock (1fb8d1e) | The old rule was wrong, but the new one was wider than its words. Two sightings excused all the time between them, and the time before and after had a bound each. Now sightings must be at most a second apart, and the rest has one bound (5c7dad0) |
| Outages do not count towards the lag of `sendfile` and its like (7c14c65) | The judge had been right by the documents as they stood. Taken back in e3d42f0 |
| Steps wait for steps (0d36ac0), each part of a listing is timed (6407e3d), and a death is no unlock once its mount is dead (4786dd8) | The old rules condemned what semantics.md allows. The new ones stand, though a step is still taken to hold any lock that its whole call might |
| The dirty mapping has its own process (88ed9ed), and the check unmounts by the package's script (6367728) | Both stand, but each steps round something that a user can meet, and testing.md did not say so. It does now |
| Two stories of hard links (bf1cdd0) | They follow a stricter rule, and each refusal still has one cause |

The load also repeats an `ftruncate` after `EINTR` on one mount, and the judge lets a real program say anything while the store refuses. Neither was among [the listed concessions](../docs/testing.md#what-the-judge-concedes), and both are now.
