# The store: one small contract, three backends

The store's conditional write is the only consensus in batonfs, and a log append is the latency of
every change. So a backend has to be exactly right about four operations, and quick at one.

## A directory without locks

`object_store` has a local backend, but it has no compare-and-swap, so we wrote our own. The obvious
way to swap is `flock`, compare, `rename`. We never built it: a server frozen while it holds the lock
would block the very successor that is meant to replace it, and a lock that can be stolen lets the
thawed server's `rename` through.

What we do instead (`io/store/src/directory/claim.rs`): the commit is a `rename` **from** a name that
any rival may delete. A writer stakes that name, deletes the rivals' names, and only then compares.
A thawed writer's `rename` fails with `ENOENT`. A test freezes a swapping process 300 times at random
and swaps under it. With the deletion of rivals taken out, that test lost a swap, and six racing
processes counted 1,247 wins for 1,011 increments.

The second trap is that a name is visible before it is durable. A successor could replay a log record
that a power cut then takes back. Syncing the directory on every get would close that, at the price
of a disk flush per read. We mark new files with the sticky bit until their directory is synced, and
a reader that meets the mark does the sync itself.

**A test that could not fail.** The first test of this froze a writer 40 times, read, and mounted a
copy of the disk's image. It passed with the reader's sync taken out: no signal had hit the short
moment after the `rename`. A second test now plays that writer by hand, and does fail without it.

## Where drafts are written

The first version (cc6e9a0) wrote every draft in one staging directory, since that makes it easy to
clean up after a crash. We guessed that it cost nothing. With 16 logs appended to at once, it doubled
the latency; a probable reason is that ext4 without a journal syncs a new file's directory along with
the file. Two runs of each, alternating:

| 4 KiB append, median / p99 in ms | One log | 16 logs |
|---|---|---|
| Drafts in one staging directory | 1.54 / 3.3 and 1.60 / 3.2 | 9.2 / 19 and 10.6 / 23 |
| Drafts beside their object | 1.54 / 1.9 and 1.67 / 4.2 | 4.7 / 7.3 and 5.3 / 9.1 |

The price is that a dead writer's drafts are scattered, so listings remove them. In a quick script,
`O_TMPFILE` was a little faster again (3.9 ms against 5.2 with 16 writers), and so was writing in
place (4.4), which is not atomic. We did not take `O_TMPFILE`: it syncs the file while its link count
is zero, and we do not trust every file system to make the later count durable with the directory.

Blocks had the same trouble, since their keys are flat and they all went into `data/` (up to 5da3bb0).
They are now spread over 256 folders by a hash. With 32 puts of 200 KiB at once, on a busy machine, the
median fell from 21 and 18 ms to 14 and 12, and the p99 from 69 and 69 to 66 and 36. It costs a `mkdir`
and one more sync for the first block in a folder.

## A full store

Deleting a file takes a log append, so a store that refuses everything could never be emptied. Blocks
are therefore refused first. A directory keeps an eighth of its disk, 1 GiB at most, for metadata. On
RADOS, blocks are written with `FULL_TRY` and metadata with `FULL_FORCE`. S3 has no such thing: give
the metadata a bucket without a quota.

That was not enough. Files under 16 KiB travel inside the log, so nothing refused them. A test that
filled a disk with them ate the reserve, the log stopped, and every call hung, `rm` included. Servers
now watch the room for metadata (`nodes/server/src/room.rs`), and once only the reserve is left their
shards answer `ENOSPC` to creates, links, new attributes and inline data. If something else takes the last byte, calls wait until there is room again.

## What the suite found in radosgw 16.2.15

We knew of two quirks (it refuses its own quoted ETags, and answers most losers of a swap with a 500).
The suite found a third in its first round: **a delete that races with a swap is acknowledged, and the
swapped object stays.** A delete of metadata now succeeds only once a `HEAD` finds nothing.

We also turned off `object_store`'s retries and retry ourselves. "Full" promises that the write did
not happen, which is false if an earlier attempt timed out, and only the one who retries can know.

## Latencies

`cargo run --release -p baton-store --example latency -- URL`, with Ceph from `scripts/ceph-local`
(three replicas, all on the same virtual disk). The machine was shared and busy compiling: the
directory's single append ranged from 1.1 to 1.8 ms between runs. Median / p99 in ms:

| | Directory | RADOS | radosgw |
|---|---|---|---|
| Append 4 KiB | 1.8 / 3.5 | 3.3 / 4.3 | 9.5 / 12 |
| ... 16 logs at once | 6.4 / 10 | 5.6 / 7.5 | 15 / 25 |
| Swap 4 KiB | 1.2 / 2.1 | 3.3 / 4.2 | 9.5 / 12 |
| Get 4 KiB | 0.13 / 0.24 | 0.85 / 1.4 | 2.2 / 2.9 |
| Put 4 MiB, 4 at once | 22 / 39 | 50 / 58 | 64 / 99 |
| Get 4 MiB, 4 at once | 6.6 / 11 | 15 / 29 | 23 / 45 |

## Known limits

- RADOS keeps no order among names, so a listing reads the whole pool whatever its prefix.
- A directory store keeps the pages of all directories in one folder. ext4 needs `large_dir` beyond
  about ten million.
- A process keeps its connections to Ceph until it ends. That spares us any question of an
  asynchronous operation outliving its connection.

## A reserve that the shards spent themselves
A full store keeps a reserve, so that deletions can still be logged. On a quiet machine, a test filled a small disk with small files so fast that 15 MB were
still dirty when it was declared full. Writing those back took the whole reserve of 11 MB, and then nothing could be deleted. On a loaded machine write-back had
always kept up. A shard now refuses new files once the room left is less than twice what it has dirty.

Each counted only its own, and twelve busy shards on a disk of 96 MB did it again. Refusing at twelve times the margin would have failed writes with room to spare. Instead a shard's
limit of dirty bytes follows the room: a quarter of its share, down to 128 KiB. It slows down, and refuses only at the end (`232b6d9`). We thought that was all, and `rm` still hung.
The logs had taken 13 MB, since each record of a few bytes takes a block of 4 KiB. So they too are trimmed sooner. What remains is a disk that something else fills in an instant, such
as clients' blocks, while the shards have more dirty than the reserve holds.
