# H25. A read through the page cache can wait as a write does

This is open. It came with the fix of [L1](L1-old-stores.md), which lost data and so was worse.

## How it showed
`sendfile` from a read-only descriptor waited a write lease for a dead writer, because its mount also had the file open for reading and writing. It also fails while the right to buffer cannot be had,
and gives its mount a claim, so that a mount which has only read can expire. That breaks D15, D31 and D20.

## Cause
Whichever descriptor fetches a page, a mapping of another can store into it, and Linux tells a mount of neither the mapping nor the store. So the fetch waits for the right to buffer.

## Fix
Since Linux 6.6, a descriptor that is opened beside such a one bypasses the page cache, so its `read` does not wait. That leaves earlier descriptors, mappings, `sendfile` and its like, and older kernels.
To serve them without the right, the mount would have to refuse what is stored into those pages, which turns a wait into a lost write.

## Cost
None.

## Tests
The cases `sendfile_beside_a_descriptor_that_could_be_mapped`, `sendfile_beside_such_a_descriptor_on_a_full_store` and `mount_that_has_only_loaded_from_a_mapping_expires` are expected to fail.
