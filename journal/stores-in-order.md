# Putting a mapping's stores ahead of another mount's write

## The problem
A write-back writes only the bytes that differ from [the page's original](mapped-pages.md). If another mount's write of the same bytes gets in between the fetch and the write-back, each stored byte that
happens to equal the old one keeps that write's value. The independent check met this in about one round of four.

We had thought of it as a race. It was the rule: a test that stores `s\0s\0s\0s\0` and then writes `wwwwwwww` from another mount read `swswswsw` in 20 tries of 20. There were two ways to it.

1. The write revoked our capability, and we began to drop the page. Its write-back needed a grant, for which the shard waited until that very revocation was over. After 50 ms we gave up and acknowledged, so the write always went first.
2. A page that was fetched while another mount was buffering had no capability at all, so the next write revoked nothing.

## The options
Linux tells us of a fetch and of a write-back, and of neither `mmap` nor the first store. Any page of a file that is open for reading and writing may be dirty.

| Option | Verdict |
|---|---|
| Hand such a page out only under the right to buffer, which is exclusive and logged | Exact in every case. But on Linux 6.1 each first `read` through `O_RDWR` would be a logged request, a read would wait a write lease for a dead writer, and mounts that only load from an `r+` array would drop each other's pages at every fault |
| Let the write win where the two overlap | Right only if the store came first, so it needs the order anyway. And the shard would have to remember the exact ranges of past writes |
| Hold the acknowledgement back until the write-back is committed, and let our own request pass | Two mounts with dirty pages wait for each other, since each write-back must revoke the other |
| A table of sessions that have stores, beside the revocations | It would need its own deadline and its own part in a move |
| *Chosen:* fetch under the capability, and answer a revocation in two halves | It costs nothing where a file is cached. The deadline, the move and the repeat after a broken link are those of any revocation |

`Storing` means what our acknowledgement after 50 ms used to mean: nothing is cached, and `read` is exact. It lets every change through but other clients' writes. [The protocol](../docs/protocol.md#mappings) has the rules.

## What stood in the way
- **A fetch that waits for the capability has its page locked,** and the drop for which the capability waits needs that lock. To fail the fetch would be `SIGBUS`. But such a page has no bytes yet, so the drop goes around it, and the fetch starts again.
- **Then a busy writer could starve the fetch,** since each write would void it. So a revocation lets a fetch finish for 50 ms, twice as long each time that this was too short, and gives its thread a millisecond to use the page. These times guard progress, and no answer.
- **A busy mapping could starve the writer** in turn, by being granted the inode again while its buffer was being recalled. `Map` waits for the writes that were there first.
- **The kernel writes dirty pages back one at a time,** and a commit for each would soon outlast the read lease. So the mount takes the right to buffer, and keeps it to the last page. It gives way after a quarter of a write lease, though: a writer that ignores a recall for a whole one is evicted, which would lose all of the stores.
- **A successor knows nothing of our capability,** and would take the write and the write-back in either order. A mount that is storing asks for the inode again, which the successor grants while it is still waiting out the old leases.
- **A page sometimes has to be fetched without the capability,** beside a silent writer or while the log is refused, since reads must go on. The sweep that checks such pages asks for it again.

The originals stay. Two mounts may store into different bytes of one page at once, a frozen mount writes back late, and our own writes bypass the pages.

## The price
These are the requests of both mounts in 100 rounds, on Linux 7.3.

| Each round | Before | Now |
|---|---:|---:|
| `open` with `O_RDWR`, `pread`, `pwrite`, `fsync`, `close` | 300 | 300 |
| A commit of SQLite with a write-ahead log | 702 | 700 |
| A store and `msync` | 101 | 102 |
| A load from a writable mapping, and a write of that page by another mount | 9 | 224 |
| A store, and a write of that page by another mount | 165 | 361 |

The last two rows were cheap because the write was buffered while the mapping kept a stale page. Before Linux 6.6, a `read` through `O_RDWR` of a file that another mount is writing pays as a load does.

## How we know
One seed in seven of the simulator has a mapping of one page beside a writer, among all the faults and moves. It excuses a mixture only after a write-back that ended beyond its lease: 31 of 4,085 in 700 seeds.
`StoresGoFirst` shows that it can fail. `testing/cluster/tests/posix/mappings.rs` has the tests that need a kernel.

## What is left
Two mounts that both have unsynced stores in a file are not ordered, since only the first option could order them. Nor is a mount that is silent for a read lease, which may not hold a writer up for longer, nor one whose
kernel holds write-backs back for a truncate of its own. [The limits](../docs/limits.md#reads-writes-and-mappings) say so.

## A read into a mapping
A `read` that bypasses the page cache pins its buffer, sends its request, and fills the pinned pages when we answer (`fuse_direct_io`). `invalidate_complete_folio2` takes a page out of its file however many pins it has.
So if the buffer is a shared mapping and the page is dropped in between, the bytes go to a page that belongs to nothing. We looked for a part of this that is ours.

| Idea | Why it is not sound |
|---|---|
| Drop pages only when another mount has changed the file | The kernel drops all of them by itself at each `mmap` of a descriptor that can write (`fuse_file_mmap`), and when a `stat` finds a new size (`fuse_change_attributes`). It tells us of neither drop |
| Hold our drops back while a direct read is in hand, or fail a read that one has overlapped | The pin comes before the request, so a drop can always be too early to know. The request does not say where its buffer is. And it leaves the kernel's own drops |
| Let such reads go through the page cache | One flag at `open` decides for reads and writes alike (`fuse_file_read_iter`, `fuse_file_write_iter`). Writes through the cache bring [the wrong answers of kernels before 6.6](../docs/limits.md#before-linux-66) to every database, to spare a rare kind of read. And `O_DIRECT` would lose its bytes as before |

So it stays [a limit](../docs/limits.md#reads-writes-and-mappings).
