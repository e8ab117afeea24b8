# Fewer store writes for a task

## The problem
On separate machines the night's ceiling was the store, and a pool for metadata alone ran out of processors. A task waits for eight
writes, so we counted what RADOS was really asked for (`scripts/bench --count-store on`). It was 23 writes a task: four blocks, about ten appends,
and **a delete for each append**, some time later, when the log was trimmed.

We had thought of those deletes as cheap and out of the way. They are neither. One at a time, on a busy machine, medians of 400:

| | Time, ms | Daemons' CPU, ms |
|---|---|---|
| A record of 600 B as an object of its own | 3.6 | 3.7 |
| Deleting that object | 3.3 | 3.7 |
| The same record as an entry (omap) of a shared object | 4.0 | 4.1 |
| 20 KB, as an object and as an entry | 5.6, 5.0 | 5.5, 4.5 |

And since [a log is in one placement group](frozen-store-daemon.md), a thousand deletes queue in front of the very appends that tasks wait for.

## What we did (`e9863b7`)
On RADOS a record is now an entry of a **segment**, written if that entry is absent, and 64 go with one removal. Keys, fences and replay are as they were. The
core only deletes in aligned waves of 256, which the backend gathers. Four segments share each 256 positions, because RADOS runs one conditional write on an object
at a time, and that would have undone [overlapping appends](pipelined-log.md).

Medians of three runs in turn, on one quiet machine. [benchmarks.md](figures-on-one-machine.md#the-stores-work) has every run.

| | Store writes a task | RADOS's CPU, s | Wait p50, ms | p99 |
|---|---|---|---|---|
| 100 clients, 30 tasks a second | 20.3 to 13.7 | 67 to 45 | 96 to 72 | 183 to 135 |
| 60 tasks a second | 15.9 to 11.5 | 97 to 67 | 120 to 79 | 240 to 158 |
| Four mounts, 3 tasks a second | | 20.5 to 14.7 | 71 to 66 | 116 to 101, within the noise |

So it helps a store that has work to do, and hardly a lone task, which still waits for its eight writes in a row.

It costs a new store format, and a metadata pool that must be replicated, since erasure-coded pools have no omap; `format` tries a record first. It replaces the
[records in attributes](night-speed.md#kept). The simulator does not cover it, since its store is a map: the conformance suite and the independent check do.

## What went wrong
- **The first count said 4.4 writes a task**, which is the blocks alone. RADOS counts a conditional write of an entry as `op_rw`, and we had summed `op_w`.
- **It crashed a server.** The deletes of a segment shared one future, with a timer inside. Each start of a shard has its own runtime, so a server that lost a shard
  in mid-trim and took it back polled a dead timer. The independent check found it within the hour (`3a139b2`).

## Tried, and no gain
**Letting every closed file rest**, and not only those with a block to upload, so that a synced image's release and the log's last lines share an append. It is one
line, and was never merged: 6,656 and 6,655 writes, against 6,556 and 6,750 without, on a busy machine.

## Not tried: fewer in a row
Six of the eight are changes of names, each promised to be durable when it returns, and the task does not name the next until then.

- *Witnesses:* answer once two other servers have the change in memory. That survives any one server, but not the power cut to all of them that we survive today.
- *Commit an `fsync` beside its upload,* not after it. It saves one write of the eight, but the log could then name a block that never arrives, and every reader,
  successor and move would have to settle that.
- *Send a synced image inline.* That saves the same one, and puts a quarter of the farm's output through the metadata servers.
