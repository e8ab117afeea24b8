# Finding the stores in a mapped page

## The problem
Linux writes a dirty page back whole. We had two mechanisms against the old bytes in it: copies of pages, and a record of our own writes that was laid over
each write-back. Neither was exact, and together they were worse.

| What was undone | Why |
|---|---|
| Another mount's synced write, after 256 MiB of other pages had been fetched, and on Linux 6.1 always | A page without a copy was written whole |
| Another mount's write between two stores less than 64 bytes apart | Such stores were joined |
| Another mount's synced write, 1,000 bytes from the nearest store | Whole pages were chosen while we were the only writer, and written after we no longer were |
| Our own `copy_file_range` or punch, on 6.1 and 6.12 | There a drop does not wait for a write-back that is already on its way, so the record ended too soon. And the copy was taken from the overlaid page, so the next write-back saw the old byte as a store |
| A store beside a `copy_file_range` | The kernel throws the whole page away afterwards |

The times on this page are single runs on a machine at a load of 30 to 80, with the old release build against a new debug build, so they are rough.

## One mechanism
A page's **original** is what it would hold had nobody stored into it. A write-back writes the bytes that differ from it, and no others. Old bytes are then never written, so
nothing needs laying over them. What is left of the second mechanism is one range for each page: before 6.6 the kernel does not write a page back ahead of a `write` that bypasses it, so the
write voids older stores into its own bytes. `cores/kernel-cache/src/originals` has the rules, and `tests/mappings.rs` tries them against a model of the page cache.

## Bounding the originals
We weighed these on paper, and built the last.

| Option | Verdict |
|---|---|
| A hash of each piece of 64 bytes | It finds the piece and not the byte, so the second row above would stay |
| A hash of each page, with the file itself as the original while the two agree | Under 1% of the memory, and no cap on mappings. But it fails in the one case that matters, when another mount has written to a dirty page, and can then only report the stores as lost |
| Spill to a local file | Exact, and the cap is a disk's size. But it is still a cap, so it needs the last option too, and it puts file data and new ways to fail on render nodes' disks |
| *Chosen:* have the kernel drop a page before its original goes | Exact, in memory, and with no I/O of its own. It caps the cached pages of files that are open for reading and writing |

A drop is no proof that the page's write-back has arrived, as the table above shows. So a drop counts only once the write-backs and truncates that we have in hand have ended, and the original then stays for another quarter of the budget. A write-back that comes later
still is reported as lost, and is never written. A fetch waits while its own file's drop is stuck, unless that drop is waiting for the very pages that the fetch has locked.

Our first test of this gave the originals 8 MiB, passed on Linux 7.3, and seemed to hang on 6.1. We looked for a deadlock. It was three threads whose faults each read 4 MiB and pushed out the others'
pages.

A fixed budget of 256 MiB had the same flaw further out. These are 20,000 loads at random from a mapping of 512 MiB that had been read once:

| | Requests | Time |
|---|---:|---:|
| Before, with pages that had no copy | 1 | 0.01 s |
| A fixed budget | 53,125 | 53 s |
| *Chosen:* the budget grows when a file comes back to pages that it has shed, up to an eighth of the memory | 360 | 0.41 s |

A file that is read straight through never grows it, which matters on 6.1, where every read through `O_RDWR` makes originals. Beyond an eighth the cliff is still there. The way to remove it is to keep
a page's extents instead of its bytes, since blocks never change; but a block can be deleted while a frozen mount still needs it.

## Many small stores
An array of small integers makes a thousand runs in a page, and each run is an extent. While no other mount can write, the runs are laid over the file's own bytes and written as one. That is
sound only if the right to write alone lasts from the read until the write is taken, so the write names that **tenure**, and the client refuses it if the tenure is over. The runs are then written as they are.

We first sent each run as a write of its own. The independent check then saw a sector that had been stored and synced at once half written, 71 times in 160 s: its runs, split wherever a byte happened
to keep its value, were committed one by one. Now the runs of a page are always in one flush.

| Storing 8 MiB into a file of zeros, and `msync` | Before | Now |
|---|---:|---:|
| Random bytes, alone | 0.04 s | 0.04 s |
| Small integers, alone | 0.03 s | 0.09 s |
| Random bytes, while another mount writes to the file | 0.04 s | 0.16 s |
| Small integers, while another mount writes to the file: two million runs | 0.04 s | 7.0 s |

We did not build the way out of the last row, which is a flush that the shard makes only if the extents beneath it are still those that the writer read.

## Linux 6.1
There a descriptor that bypasses the page cache cannot be mapped shared, and we cannot know at `open` whether one will be. So `O_RDWR` goes through the cache.

- **A write changes the page before we hear of it,** so it changes the original too. But the page is unlocked in between, and another thread can drop it and fetch the old bytes. The
  original would then be wrong whichever we assumed. So if another thread has fetched those pages since the last write, they are voided and dropped. We wait only 50 ms for that, since the kernel
  keeps the last page locked if it has no copy of it. At first a drop that was merely slow let the old bytes count as stores and undo the write. Now the original keeps both versions. A byte that matches
  neither is a store, and one that comes back with its old value is reported as lost, since nothing tells a missed write from a store of that value.
- **A write is cut at the end of a page that is not cached,** and nothing marks a piece as the last. Holding the first piece back would need a timer, and would report its failure too late. So
  we read the length of the call from `/proc`, and its bytes from the caller's memory, and make the whole write at once. That first gave up after 0.6 s if the caller had not gone to sleep,
  or 1 s if its memory had not been read, and wrote the pieces apart. It also left out `writev`. Now the first wait has no limit, and the second ends in an error.
  We take one of those two waits for the cause of a torn record that we saw once on a loaded 6.1, but could make only `writev` tear again.
  Reading also found that a drop could vouch for a page which a misplaced append had spoilt behind it. That would have looked the same, and is mended too.
  A second reading of `fuse_fill_write_pages` found another cut, which can fall anywhere: the copy from the caller takes no page faults, so it stops at a page of the buffer that was reclaimed or moved a moment before.
  A thread that keeps unmapping such a page tore a record in the first run of 500 appends. So every append through the page cache now looks at its caller, at the cost of one read of `/proc`, and of a millisecond if the caller is not yet asleep.
- **`a+` cannot be mapped.** Putting such descriptors through the cache would allow it, but would tear the appends of callers that we cannot see. An error for a rare mapping is better.
- **Without a loop device** such writes never had other mounts catch up. Now they do.

## A store that Linux 6.1 loses
Under 6.1 on a loaded machine, a counter in a mapping went back. With the guest's six processors confined to four of the host's, it did in 8 runs of 8, each time by one. We suspected the originals, and logged
the counter in each write-back and fetch. Every fetch that we saw had returned what the write-back before it had brought, and the missing value had never reached us.

`zap_pte_range` in 6.1 marks a page as unmapped before it has flushed the other processors' TLBs. A write-back that starts just then sees nothing to protect, cleans the page and copies it, while the
storing thread can still write. The page is then dropped as clean. Linux 6.2 delays the one until after the other (`delay_rmap`). The gap lasts until the storing processor answers an interrupt, which is long if its host has taken it away.

To be sure, we left batonfs out. On ext4 in a guest on the same loaded host, one thread counted in a mapping, one called `MADV_DONTNEED` on it, and one `sync_file_range` and `POSIX_FADV_DONTNEED`. The counter went back 51 times in 25 s.
Under 6.12, on the four processors, it never did, and our own test passed in 6 runs of 6.

| Way round | Why not |
|---|---|
| Send one drop at a time | The kernel drops pages by itself when a `stat` finds a new mtime, and `fsync`, a punch and its flusher write them back unasked |
| Drop in a way that locks each page first | `invalidate_inode_pages2_range` unmaps its whole range without the lock, at the first mapped page |
| Retrieve the page after each write-back, and compare again | The page is clean, so the drop has already freed it |

So it is [a limit](../docs/limits.md#before-linux-62), and the test stays as it is.

## The stall of two truncates
A truncate waits for other mounts to drop their pages, and its own kernel drops no dirty page until it is answered. We knew that, and gave up after 0.25 s if the file was mapped. But we asked whether it
had pages when the truncate *began*. The last truncate had just dropped them, and a store during the call dirtied one again. Both mounts then waited until the shard's own patience of a read lease ran out.

A mapping that stores without pause never showed it, because it always has a page. One that stores every 10 ms did: 2.12 s, twice in 1,100 rounds. Now a truncate waits for as long as it takes, unless a drop on its own mount is waiting too.

## A mixture that the check finds
Writing only the bytes that differ has a price that we had taken for a curiosity. One mount stores 512 bytes, of which about two happen to equal the old ones. Another mount writes the same 512 bytes, and its write lands first.
The write-back then leaves two bytes of the write inside the store, which is neither of them. The independent check met this in five of its 21 rounds on 6d6921f. Whole pages had never shown it.

We first read it as two calls at the very same time, which a local disk can mix too. But in three of the four histories that we looked at, a store had come 0.06 to 0.7 s before the write. By our reading, a mapping takes no grant until its write-back,
so the other mount's grant can go first.

| Option, none of them built | Verdict |
|---|---|
| Join stores across short gaps again | It undoes another mount's write into such a gap, which is what we set out to end |
| Let the write win wherever the two overlap | The mapping would go back to bytes that it had overwritten. And the edges of a store are unknown for the same reason as its gaps |
| Let the judge allow the mixture | A program cannot tell it from damage, and the old code did not do it |
| Give the kernel a page that may be stored into only under a capability, and a grant to write | Every other mount's write then has the page written back and dropped first, so no dirty page is ever stale. Each such write waits for that, and the shard must grant a contended file. This is the one to try. It might also make most originals needless |

[What we then built](stores-in-order.md) is half of that row.

## The rules in release 0.2.0
- **A page that can be stored into is lent to the kernel only under the right to buffer.** That is any page of a file which the mount has open for reading and writing.
  `Acquire` with `to_keep` gets that right even if others write too, and their flushes then recall it. A dirty page is thus one more buffered write.
- **The right is released only when the pages have been taken back,** and their stores committed. No timer cuts that short. A silent mount is waited for until its hold expires, and its write-backs are then refused.
- **A loan is a claim only if something was stored.** If the hold ends under it, the mount's changes go on waiting until the pages are back. It expires if a store comes with them, or after half a write lease if a change of that file is waiting, since that may hold them up. Otherwise it waits for eight.
- **Fetches wait meanwhile, with their pages locked, so the take-back goes around them.** A `write` that has filled pages, as before Linux 6.6, joins the loan and drops those pages itself.
- **A punch or a long append keeps the loan until its call has ended.** Linux erases a hole in the pages only after the answer. Such a call may wait for a page, so fetches go on meanwhile, and are taken back afterwards. It waits for other mounts to catch up, so a catch-up goes around the fetches that wait for the right.
- **A revocation does not wait for dirty pages,** since nobody else can change the file's bytes.
- **A mount that keeps its writes says `Keeping` with `gives_way` only to a recall, and only while it has lent no page.** Only then may a truncate overtake them. Before it lends another page it sends `Reconcile`, which ends the offer.

A writer that cannot flush, because the store is full or refuses, answers `Keeping`. The reads and writes that were waiting then fail, and `GetAttr` gets the committed inode.
A truncate is made all the same once the writer has said that it [gives way](../docs/protocol.md), and its size is logged in the writer's hold. Until the writer has fetched that size with `Reconcile` and cut its buffer, the shard neither
shows it the file nor takes its flushes. `Reconcile` also frees a removed file that nobody has open, and the writer then discards the rest.
