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
