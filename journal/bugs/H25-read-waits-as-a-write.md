# H25. A read through the page cache can wait as a write does

It came with the fix of [L1](L1-old-stores.md), which lost data and so was worse. The needless expiry is fixed. So is [the wait for an idle writer](#a-grant-that-lapses). The rest is open: a fix of it lost stores, and was undone.

## How it showed
`sendfile` from a read-only descriptor waited a write lease for a dead writer, because its mount also had the file open for reading and writing. It also failed while the right to buffer could not be had,
and gave its mount a claim, so that a mount which had only read could expire. That broke D15, D31 and D20.

## Cause
Whichever descriptor fetches a page, a mapping of another can store into it, and Linux tells a mount of neither the mapping nor the store. So the fetch waited for the right to buffer.

## Fix
**A loan is no claim until something is stored.** If the hold ends under it, the mount stays in doubt and takes the pages back. It expires only if a store comes with them.
A write or a truncate of that file can hold that up while it waits for the outcome, so after half a write lease the mount expires as it did.

At first it expired then whatever the reason, and an overloaded Linux 6.12 once failed calls although nothing had been stored or written. Beside twelve busy loops, twenty files took up to 4 s to come back there, where the tests' lease allows 3 s.
Now that limit holds only while a change of that very file is waiting. Otherwise it is eight write leases.

## What is left
The read still waits or fails.

Beside a mapping that can be stored into, no exact answer exists. A page that a reader can use can be stored into (`fuse_page_mkwrite` sends no request). The silent writer may only be cut off, and goes on accepting writes until its lease ends.
Two mounts would then each accept a change of one byte without hearing of the other, and nothing could tell which came first. So either one of them is lost, or the older can undo the newer, which is L1.
For the same reason others must wait a write lease for a silent mount that has such pages.

Where the descriptor has not been mapped, the wait is needless, but the mount cannot know that: `mmap` sends no request (`fuse_file_mmap`).

We have looked again at the reads that fail while the store refuses the log, and found no sound remedy.
- A page that is handed out without the right, and dropped at once, can be stored into meanwhile. That store could only be refused afterwards, which is a loss.
- A node of its own for the read-only descriptors would need no right. But a mapping through one of them would then miss the stores of its own mount.

## Cost
A mount whose hold has ended makes no change until those pages are back.

## Attack
For a while a fetch looked through every process's mappings in `/proc`, and took no right if it found none that could store. That was sound only if the search missed nothing, and it did miss mappings.
Their stores were then refused, with `EIO` from `msync`. A writer on another mount that was slow for 2.5 s was enough to show it.
- Linux lists a process's mappings a page of text at a time, so one that `mremap` moves meanwhile can be in no part. The case lost a store in two runs of three.
- A mapping through a stacked file system, such as FUSE with passthrough, is listed as that file system's. The case lost a store in three runs of three.
- By reading, so is missed a mapping of a process that is closed to the mount and was sent the descriptor.

The search also needed a lock of the very process whose fault it was answering, which stood still for 10 s on a full store. To search only when the right is refused or slow would have made the losses rarer, and not ended them.
A loss is worse than a wait, so the search is gone.

A mount with loaded pages was frozen past its write lease, while a `chmod`, `rename`, `link`, `unlink`, `setxattr`, `fsync`, `fallocate` or copy waited on their files. Each call ended as soon as it woke, and none waited for the eight leases.

## A grant that lapses
Marks have changed the argument under "What is left". A mount accepts no write and lends no page before a mark is logged, so a silent one with a blank mark cannot be accepting anything. If its mark has bytes, every read must wait anyway.
So when another mount asks for pages, the shard takes the grant from such a writer after a read lease (`end_idle_grant`). The writer keeps its hold and its locks, and does not expire.

Two things relied on the right to buffer without a mark, and each would have become a loss:

- **A write at the file's end stands for an append** while nobody else can write. One that was on its way through would have been sent again under the new grant, over the other mount's bytes. A batch now carries its tenure, and the mount places the write anew.
- **A long append, a punch and a write by io_uring keep others out** for several steps. They now first ask for the right `to_keep`, which costs one commit in each tenure.

A real run with 25 freezes found a third (P1921). A refused flush asked for four times its grant, as it must when others have lengthened the file. After some fifteen lapses that was the largest, and the next gave `EIO`. The first refusal now asks only for what the flush needs.

Whether a grant may lapse is not logged, so after a takeover or a move it may not. That needed no new stored field, and errs towards the wait.

| Option | Why not |
|---|---|
| The writer says when it is idle | One more message for each small file, and a gap between a flush and that message |
| It gives the right up at each sync of a watched file | Each next write would have to revoke every reader's capability |
| An open for reading and writing recalls the writer | It slows every live writer, and does nothing if that has died first |
| A page that `mmap` would drop tells whether the file is mapped | It must lie below every page that is fetched, and page 0 has data that a silent writer may own |
| Plain writers pass an idle one too | It would be as safe. But the promises allow that wait, and many tests bring an expiry about by it, so we left it for later |

The stories of `idle_writers.rs` in the simulator show the lapse, and that each of the two defences is needed.
Three cases used to kill a writer just after an unsynced write, for which a wait has been promised since marks came. They are now one, whose writer syncs first.

## Tests
The cases `mount_that_has_only_loaded_from_a_mapping_expires` and `first_call_after_a_freeze_fails_only_if_a_store_is_lost`, and the stories of a lapsed loan in `cores/client/tests/stories/loans.rs`. The two cases on a full store are expected to fail.
Four cases of L1 guard against the next attempt: `mapping_that_keeps_moving_keeps_its_stores`, `mapping_through_a_stacked_file_system_keeps_its_stores`, `no_mapping_hides_from_a_read_that_brings_its_page`
and `mappings_that_are_made_beside_reads_keep_their_stores`.
