# H25. A read through the page cache can wait as a write does

It came with the fix of [L1](L1-old-stores.md), which lost data and so was worse. The needless expiry is fixed. The waits and refusals are open: a fix of them lost stores, and was undone.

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

## Tests
The cases `mount_that_has_only_loaded_from_a_mapping_expires` and `first_call_after_a_freeze_fails_only_if_a_store_is_lost`, and the stories of a lapsed loan in `cores/client/tests/stories/loans.rs`. The other cases of H25 are expected to fail.
Four cases of L1 guard against the next attempt: `mapping_that_keeps_moving_keeps_its_stores`, `mapping_through_a_stacked_file_system_keeps_its_stores`, `no_mapping_hides_from_a_read_that_brings_its_page`
and `mappings_that_are_made_beside_reads_keep_their_stores`.
