# Buffering creates, for `tar`

## The problem
Unpacking one file is `create`, `write`, `utimensat`, `chown` and `chmod`. A change of names or attributes is durable when it
returns, so that is five commits in a row, and one thread cannot share them with anybody. ceph-fuse waits for fewer, because it
promises less. The aim was to be five times as fast as it.

## Options
| | Commits waited for, per file | Why not |
|---|---|---|
| Let the attributes ride in the flush | 2 | Still slower than the aim by a commit or two |
| Answer before the log is durable | 0, but five round trips | A server's death would take back what other clients have seen |
| A **licence** on the directory (kept, `177fee5`) | 0 | A mount's death loses its last second of creates |

The first two were not built. A licence is a hold on a directory whose names nobody else caches, with 1,024 inode numbers. Its holder
knows every name there, so it can decide `O_EXCL` alone. It sends each birth at once and does not wait. Everything else is as for
buffered writes: a reader prods, a rival recalls, and a silent holder expires. So others still see each file at once.

One rule keeps the order with no help from the shard: until a birth is answered, nothing else about that file is sent, not even a
block, which the collector would take for garbage.

It is off by default (`-o buffer_names`). Without it a name is durable when its call returns, and programs that publish by `rename`
and never sync the directory lean on that.

## Measured
Unpacking Python's library (1,405 files in 95 directories) on RADOS, on a machine at a load of 40 to 50, in seconds:

| Default | `buffer_names` | ceph-fuse |
|---|---|---|
| 47.9, 71.7 | 2.32, 2.44 | 9.68, 9.81 |

[docs/benchmarks.md](figures-on-one-machine.md#one-thread-through-a-mount) has the command and the later figures.

## What was left after that
A trace of unpacking `/usr/include` (7,920 files, 825 directories; `BATON_LOG=baton_mount=trace`) showed 19,982 lookups where 8,772
would do. Before each change the mount clears the directory's names from the kernel, which makes the kernel walk the whole path again
([why](fuse.md#names-and-the-directorys-lock)). Under a licence no other mount caches names there, so there is nothing to avoid.
Leaving that out gave 8,966 lookups, and 7,942 creates instead of 8,523 (`68546b3`).

Two costs remain, each about half of the time:

- **Eleven FUSE round trips a file**: the directory's attributes, the absent name, `create`, two or three writes, three changes of
  attributes, `security.capability`, and two for `close`. The kernel's write-back cache would save some, but then the kernel trusts its
  own size over ours.
- **One commit a directory.** `mkdir` is not buffered. Its id takes a serial number from the shard, and its files would have to be
  cached under a capability that nobody has granted yet. We did not build that.

## Without the option
A trace of a default mount, unpacking and removing `/usr/include/linux` (763 files, 29 directories), shows no wait to spare. `tar` waited
for the cluster in 792 creates, 2,376 changes of attributes and 28 other requests; `rm -r` in 792 removals and 49 others. Each of those
changes is promised to be durable when it returns. The one commit that could go is the flush before a file's first change of attributes,
which could carry that change: one in five. We left it, since a refused change would then have to be told apart from a refused flush.

## The default, and what followed
Buffered names and witnesses are now the default, and `-o dirsync` is the old behaviour. [Copying and removing trees](copying-trees.md) tells what was changed for that.
