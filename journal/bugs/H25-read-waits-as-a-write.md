# H25. A read through the page cache can wait as a write does

It came with the fix of [L1](L1-old-stores.md), which lost data and so was worse. It is fixed where nothing can be stored, and open where something could be.

## How it showed
`sendfile` from a read-only descriptor waited a write lease for a dead writer, because its mount also had the file open for reading and writing. It also failed while the right to buffer could not be had,
and gave its mount a claim, so that a mount which had only read could expire. That broke D15, D31 and D20.

## Cause
Whichever descriptor fetches a page, a mapping of another can store into it, and Linux tells a mount of neither the mapping nor the store. So the fetch waited for the right to buffer.

## Fix
- **A fetch first looks for such a mapping in `/proc`, and without one needs no right.** Since Linux 6.6, `mmap` of a descriptor that can write drops all of the file's pages, and so waits for the fetch.
  One that is under way has its address space locked, and the search waits for that. Should a mapping be missed, its stores into such a page are refused and reported, so they undo nothing.
- **A loan is no claim until something is stored.** If the hold ends under it, the mount stays in doubt and takes the pages back. It expires only if a store comes with them.
  A write or a truncate of that file can hold that up while it waits for the outcome, so after half a write lease the mount expires as it did.

## What is left
The read still waits or fails where a store could follow it unannounced: beside such a mapping, before Linux 6.6, whose `mmap` neither asks nor drops anything (`fuse_file_mmap`), and where the mount cannot see every process.

No exact answer exists there. A page that a reader can use can be stored into (`fuse_page_mkwrite` sends no request). The silent writer may only be cut off, and goes on accepting writes until its lease ends.
Two mounts would then each accept a change of one byte without hearing of the other, and nothing could tell which came first. So either one of them is lost, or the older can undo the newer, which is L1.
For the same reason others must wait a write lease for a silent mount that has such pages.

## Cost
A fetch of a file that is open for reading and writing, and that its mount is not writing, reads every process's mappings. After 20 ms of that it asks for the right as well, and takes whichever comes first.
Where the last search was slower than that, it asks first, and searches only once it has waited 0.1 s or been refused. Such a mount still holds writers up for a write lease if it falls silent.
After a refusal, a fetch that may be a fault waits only half a second for the search, which may need a lock of its own process.
Each `open` for reading and writing opens one file in `/proc`.

## Tests
The cases of H25, and the last two stories in `cores/client/tests/stories/loans.rs`. `no_mapping_hides_from_a_read_that_brings_its_page` and `mappings_that_are_made_beside_reads_keep_their_stores` guard L1 against this fix.
`sendfile_beside_a_mapping_that_could_be_stored_into` is expected to fail.
