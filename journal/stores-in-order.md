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
- **The kernel writes dirty pages back one at a time,** and a commit for each would soon outlast the read lease. So the mount takes the right to buffer, and keeps it to the last page.
- **A successor knows nothing of our capability,** and would take the write and the write-back in either order. A mount that is storing asks for the inode again, which the successor grants while it is still waiting out the old leases.

The originals stay. Two mounts may store into different bytes of one page at once, a frozen mount writes back late, and our own writes bypass the pages.

## What is left
Two mounts that both have unsynced stores in a file are not ordered, since only the first option could order them. Nor is a mount that is silent for a read lease, which may not hold a writer up for longer, nor one whose
kernel holds write-backs back for a truncate of its own. [The limits](../docs/limits.md#reads-writes-and-mappings) say so.
