# Who is told of a lost write

[Kept writes](kept-writes.md) has since changed some of this: a full store loses nothing, a mapping can mend a loss, and an operator can acknowledge one.

## The problem
A buffered write can be lost, to an expiry or to a full store. We reported that once: to the next `fsync` of the file, and to the next `syncfs`. Through real mounts, that
hid a loss in four ways. `cat new > tmp && mv tmp scene` on a full store put an empty file in place of a synced one, with no error from any call, and
so did the same after an expiry. A second `syncfs` succeeded, because the first had taken the error. And the table of losses stopped recording at 16,384 files.

## The options
**Linux's rule** (`errseq_t`) reports a failed write-back once to each descriptor that was open, and once to a later one if nobody has seen it yet. We cannot follow it for `syncfs`:
`FUSE_SYNCFS` names no descriptor, and `sync(2)` sends the same request and throws the answer away. It would also not be enough. Two jobs that each write, close and run
`sync -f` open their descriptors after the loss, so the first takes the error of the second. And `mv` syncs nothing.

**Fail for ever, until the next mount,** hides nothing, but one full store would cost a render node a remount.

**Fail for as long as something is missing.** Chosen. A loss is a fact about a file, and not a message to a caller. Reporting it changes nothing, so it does not
matter who asks first. It ends when it is no longer true: the bytes have been written again or cut off, or the file is gone.

## The details
- `losses.rs` keeps what is missing from each file: ranges of bytes, names, attributes. Past 64 pieces the whole file counts as missing.
- An append lands exactly where the lost end of a log would have been, so it must not count as writing those bytes again.
- Nobody tells a client that another has removed a file. So `syncfs` asks about each incomplete file, and stops at the first that still exists.
- Renaming a directory is how a whole take is published, so it flushes and checks the files below it. It climbs from the directory in which each dirty or incomplete file
  was created. The prefix of the file's id would need no climb, but is wrong once a directory has been moved in or out.
  The climb alone missed a file that was renamed or linked in, and published it empty. A file does not know its names, so now all dirty files are flushed, and if any incomplete
  file was created elsewhere the tree is searched for it. That costs nothing until there is a loss. Remembering where this mount has put each file would miss what other mounts rename.
- A mapped page is written back whole, so one store used to count as writing a lost neighbour again, and `fsync` then succeeded. A write-back now repairs nothing.
- A rename did not wait for stores in a mapping that was still in place, and an expiry then left the published file without them. The mount now has the kernel write them back first.
- A symlink's target is only text, and may lead through other mounts, so a symlink covers nothing.
- With 16,384 incomplete files the client writes through, so that a failure goes to the `write` itself and loses nothing. Only what was buffered already, and mapped pages, can then add
  to the table. If they fill it, at 262,144, every sync, rename and link fails.
- A new kind of buffered change, such as a rename, needs only to record what would be missing when it is dropped, and to repair that when it is made again. Buffered creates do so with `Missing::Name`.

## What it costs
One abandoned temporary file fails every `syncfs` on its mount until somebody removes it. A log whose end was lost fails every `fsync` there until it is truncated or replaced.
The mount's log gives the file's id, and `baton_mount_lost_writes` counts the losses. We prefer that to a sync that lies.

## How we know
The simulator's checker used to excuse every write before a reported failure. It now takes each successful sync, rename, exchange and link as proof that its client's earlier writes to the file
are there, unless they were written over or the file was removed. `LossesAreKept` and `PublishingChecksForLosses` show that it can fail.
