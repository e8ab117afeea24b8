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
On 617e31f, sixteen of eighteen rounds kept every promise; [testing.md](../docs/testing.md#what-is-still-wrong) has the other two. Single rounds before it
had found five real defects that the simulator and the tests had not: a stopped client that showed a write which it had refused, a file that was reopened while its hold
was being released, `fsck` hanging on flow control, a dial that hung after a resignation, and a directory's rename that waited for unrelated mappings. Three of the
five came in with fixes for other defects. We had guessed that a 24 s move was waiting for a dead client, and that was wrong: it was `fsck` that stood still.
