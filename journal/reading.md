# What reading found that testing had not

## The problem
The simulator had passed 100,000 seeds, and the independent check 14 million calls with no wrong answer. We wanted to know what
that was worth. So somebody who had written none of it read the cores, the client, the stores and the mount. Each finding began as a
failing test, and none had been met in any run but the last one below.

## Every test had one file system
**A second file system would have deleted the first one's data.** Metadata and data may be in two stores, and nothing stopped two
file systems from naming the same second one. An hour after starting, each would sweep it, find that none of its files used the other's
blocks, and delete them. A trial cluster pointed at the production data pool is an easy mistake. The data store now holds its owner's id, which
`format` and every server check (71cf375). Putting the id in each block's key would have let them share, at 17 bytes a key and a change of format.

**A disk cache served another file system's bytes.** A block is immutable and its name has a random session in it, so the cache needs no
check. But compaction's blocks had session zero, a term and a counter, and a second file system gave the same names to other bytes. A folder
for each file system in the cache would not have helped one that is restored from a backup. So the counter starts at random (3f3ca0d).

## Some edits change no key
A reply waits for the log only if a key that it read is not durable. Two edits matter to a reader and change no key.

- **An expiry.** A reader was granted a file as soon as its writer's hold had expired in memory. If the server died before logging that, the
  successor let the writer buffer again, while the reader's lease lasted (1a5c724).
- **An abort**, once steps on one shard had stopped waiting for each other. It uncovered a name, and the successor could still commit the rename.
  In the same way an order that followed a move left before its verdict was durable (4ca121f).

Each needs a crash within one append of a rare event, and then one more coincidence, which is why no seed found them. All reads now wait for the
last such edit. Rewriting the keys concerned would have spared the other readers, but an expired licence concerns every name of a directory.

## Smaller ones
| What went wrong | Fixed in |
|---|---|
| A file's first write failed after an outage of half an hour, although we promise that writes outlast any: its request for a hold was too old | 600070a |
| A lock outlived `close`, if another thread had closed the file while it was awaited | 77f3980 |
| A page of 1,024 names could pass the limit on a message, if the files' attributes had long names. Listing that directory would break the link each time | 72fff49 |
| A `write` left a program its file capabilities, which the kernel leaves to us where writes bypass its pages. And a root-squashed client could give them | 519e041 |

A script of odd calls, run against a local disk too, also showed three differences that only the kernel could close. They are now in
[semantics.md](../docs/semantics.md): `RWF_APPEND`, the end of file that `sendfile` sees, and a mapped store after another mount's `truncate`.

## Two cores
`make test` had never run on a small machine. Held to two cores, which other work used too, it took 17 minutes after the build, and one test failed: a
`link` said `ESTALE` where a local disk says `EEXIST`. We had believed that the kernel tries every call twice. It does not when it is looking up the
name that it is about to make, and our thread that drops a moved directory's old name had been starved for longer than the 50 ms that we gave it.
We inferred that from the calls before; a test that keeps the old parent locked then failed in the same way. Those calls now wait for a second (80c646d).

A second run found a real leak. After a full store was emptied, a program that kept trying to write 8 MiB never got room. Each attempt had stored some
blocks before one was refused, and those waited for the daily collection, so the attempts filled all that was freed. On two cores that happened
in 3 runs of 6. Now a client deletes the blocks of a batch that can never commit (a3b5570), and 8 runs of 8 passed. A third run of `make test` passed, in 14 minutes.
