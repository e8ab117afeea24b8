# The client: what goes in the state machine, and who holds its lock

One client has to serve a kernel, and 4,300 of them have to fit in one benchmark process and in the
simulator. These are the choices that followed. They were made by argument, before anything ran;
what was measured later is in [night-speed.md](night-speed.md).

## Writes belong in the core

The plan was a small core (links, leases, cache) under a library of `async` functions, with a mutex
per file for "one change in flight per inode". Two things were wrong with it on paper:

- A flush's reply puts the new extents into the cached layout, and the buffer must stop overlaying
  them **in the same step**. With a task in between, a client that is paused right there lays its
  old bytes over what another writer has committed since.
- The kernel interrupts requests, so any future may be dropped at any `await`. Each `await` between
  "take the hold" and "release it" would have needed its own clean-up.

So holds, buffers, flushes and locks are part of the state machine (`cores/client/src/files`). A call
only adds a job and waits for a ticket, and dropping it strands nothing. Reads and renames hold no
state between their steps, so they stayed plain `async` code.

## No task owns the core

An actor with a mailbox costs a wake-up each way even for a cache hit, and waking an idle core takes
55 µs where a cached answer should take under one. Instead, whoever has input takes a mutex, steps
the core and writes to the socket. The clock is read under the mutex: a thread that had to wait for
it must not judge a lease by the time at which it arrived.

## Dirty data and an uncached answer are never mixed

If a file has buffered writes and its inode is not cached, `stat` and `read` flush first and then
ask. Laying the buffer over the shard's answer would save that flush, but the answer may be from
before or after a flush in flight, and the hold may have expired, in which case the buffer is not
the file's contents at all. The flush settles both. It happens only after a lapse or a revocation.

## A quiet link is kept

The first draft dialled a second link after half a second of silence, to find a successor quickly.
But a shard closes a session's old link when a new one arrives, and the cache goes with the link. A
store that stalls for a few seconds silences every shard, so every client would have thrown its
cache away just when the servers could least afford it. The dialer now asks *other* servers about a
silent shard, and breaks links only when there really is a successor.

That left no defence if the dialer is wrong. The simulator found a client that stayed linked to a
frozen server which had never won the shard, and lost its write lease while a successor was serving.
So a link that has answered nothing for half a write lease is now replaced after all.

## The kernel is told exactly what it was given

A revocation names a hash, and the kernel wants a name. The cache therefore marks each answer that
it gave with a lease, absent names included, and only those go to the mount. Revoking a name that
the kernel never asked about costs no system call and no wait for the directory's lock.

One case needed more. If we evict a home and the kernel has not dropped it yet, a revocation finds
nothing here and would be acknowledged at once. So an acknowledgement waits for earlier
invalidations of the same thing, and for no others: one that is stuck behind a directory's lock must
not delay the rest.

## A failed upload drops all that follows it

Linux drops the pages that it could not write and goes on with the rest, which leaves zeros in the
middle of a log or an image. We drop the failed batch and every later one, so what is committed is a
prefix of what was written. `ENOSPC` is reported once to `write` and once to `fsync`, and the handle
then works again. An expired lease is final for the handle, since others may have written since.

## The disk cache has no index

Each 64 KiB stripe of a block has a checksum over its bytes, its block's name and its position. So
the cache is one sparse file per block, never synced, and a hole, a torn write and a rotten sector
are all the same thing: a miss. We looked at `foyer`, and did not build on it: it would add an index
and its recovery to protect data that is immutable and already checks itself. The price is one scan
of the directory at mount time, to learn the size and the order of use.
