# L14. A `read` into a shared mapping lost bytes

This is fixed or refused, but for `O_DIRECT` from another file system or mount.

## How it showed
A `read` through a descriptor that can write filled a shared mapping, while another process mapped the same file. `msync` succeeded, and the file lacked some of the bytes.

## Cause
Such a read bypasses the page cache, so Linux pins its buffer and fills it when the mount answers. A page that is dropped in between is filled after it has left its file.

## Fix
While any file may have been mapped for writing, the mount looks the buffer of such a read up in `/proc`. Where it lies in a shared mapping of one of those files, the mount first stores the same
bytes there through `/proc/PID/mem`. That is an ordinary store, which faults a dropped page in again and is written back if it is dropped later.

That includes 32-bit calls, and `io_submit`, whose reads the mount tells apart by their places in the file. If several cover the same bytes, it stores for all of them. In a process with several threads it fails
them with `EIO` instead, if one fills such a mapping, since another thread may already be using the buffer of one that has ended.

## What is left
Nothing says where the buffer of io_uring is: a request has no address (`fuse_read_in`), and the program may use its entry of the ring again once it is submitted. The same holds for a caller which the mount cannot see.
And a mount hears nothing of a read on another file system. A program that stores into its mapping and reads into private memory sends exactly the requests of one that reads into the mapping, so both would have to fail.
It cannot fail just those reads either, since [it is not told of pins, or of the kernel's own drops](../stores-in-order.md#a-read-into-a-mapping).

**No request shows these reads.** We have read the three places again.
- `fuse_direct_io` pins the buffer before it sends the request, which carries no address.
- A drop takes a pinned page out of its file all the same (`folio_unmap_invalidate`, formerly `invalidate_complete_folio2`), and `fuse_file_mmap` makes one with no request. So to hold our own drops back would not do.
- An entry of a ring is the program's again once it has been submitted (`io_commit_sqring`), and old entries look like live ones. [For a write](L12-unseen-appends.md) the mount can check an entry against the bytes in the request. A read has none.
  To store where an entry points could therefore overwrite a buffer that the program has since used for something else. To fail whenever one points into a mapping would fail every such read, also with no drop, and still miss some.

## Cost
While a file is mapped for writing, each read that bypasses the page cache reads its caller's `syscall` and `maps`. On a busy machine, a cached `pread` of a page then took 461 µs instead of 17 µs,
and 300 commits in SQLite's WAL mode took 1.2 s instead of 0.65 s, with the cost of L1 included.

## Tests
The cases `read_into_a_mapping_is_lost_after_msync`, `every_call_that_reads_into_a_mapping`, `read_by_libaio_into_a_mapping` and `read_by_a_32_bit_call_into_a_mapping`. The case `read_by_io_uring_into_a_mapping` is expected to fail.

## Attack
- The store could come after its process had gone, and so after its locks had: the page's fetch waited for a silent writer, and the caller was killed meanwhile. The mount now loads from each page first,
  which does the waiting, and stores only for a caller that is alive. The case is `killed_read_into_a_mapping_stores_nothing_later`.
- The caller's memory was opened only after the read, by when a killed caller's number could be another's. It is now opened first, so no other process, and no program that is executed later, can be written to.
- Linux pins the page for a write to `/proc/PID/mem` too, so that could be lost in the same way. The mount now reads each page's bytes back, and stores them again if need be. Neither this nor the last has a test.
- A caller that changes its vector, its descriptor or its mappings during the call can have the bytes put elsewhere, but only into its own memory.
- A 32-bit program's calls were not recognised. They now are.
- The reads of one `io_submit` were matched by their files' numbers alone, which two clusters give out alike. A read of the other cluster's file then ended with the bytes of ours.
  The device is now compared too. The case is `libaio_beside_a_file_with_the_same_number_elsewhere`.

## Refusing io_uring
We first refused every uncached read by io_uring in a process with a writable mapping of ours. Both checks of the promises then failed, one on 19 reads in 40 s, since their programs map one file and read another.

We had been wrong that a read into the mapping cannot be told from one beside it. To pin a page for a read makes it dirty, and a dirty page is written back before it is clean or gone. So the mount drops the mapped files' pages, and serves the read
if no write-back has come since a time before the pin. Any earlier answer to the same thread gives such a time. Otherwise it answers `EOPNOTSUPP`, after which io_uring pins the buffer again and retries by itself, up to 128 times.
A program that has stored and then reads is served at the second try (`read_by_io_uring_beside_a_mapping_fails`). A read into the mapping dirties it each time, and fails. The same seed of that check then had no such error.

Each such read costs its process the cached pages of its writable mappings. Ten reads into a mapping took 85 s to fail while every try dropped them, so only four tries in 32 do, and they take 34 s on the same busy machine.

`O_DIRECT` from another file system stays impossible. That read sends us nothing, and its dirty page looks like any store. So there is no call to fail, and no time at which we know that it has ended.

## The exact conditions in release 0.2.0
- **Bytes that the kernel puts straight into a shared mapping can be lost, and nobody is told** (L14). Linux pins the page and fills it later, and the page may be dropped meanwhile: when another mount changes the file, or a process opens or maps it on this one.
  A mount prevents that for its own `read`, `pread`, `readv` and libaio, whose buffers it finds in `/proc`. Reads of one `io_submit` that overlap in the file fail with `EIO` if one fills such a mapping and their process has several threads.
  It cannot for a read with `O_DIRECT` on another file system or one that bypasses the page cache on another mount.
  [Linux makes some of those drops itself, and tells us of no pin](../../journal/stores-in-order.md#a-read-into-a-mapping). Read into private memory, and copy from there.

## Refusing shared writable mappings, tried
`read_from_another_mount_into_a_mapping_is_lost` now shows the rest every time, and is expected to fail. Its page is dropped by Linux itself, at a second `mmap`. All that reaches us is a write-back like that of any store.

So a fix must treat all mappings that can be stored into alike. We built their refusal, as a mount makes it before Linux 6.6.

| Program | Refused | As it is |
|---|---|---|
| `sqlite3` with `journal_mode=wal` | `disk I/O error` at its first table | Works |
| Python's `mmap.mmap(fd, 0)` | `ENODEV` | Works |
| The linker `gold` | Works | Works |

That is worse than the bug, which stays open. We did not build a search of `/proc` for threads that are reading into the page: it would see no libaio, io_uring or device, and would take silence for proof.

## Holding the dropped page, tried
An independent test named a fix that our proof had missed: to splice each page into a pipe before it is dropped, and compare it at `msync`. We tried that from a program on a real mount, with the steps of the case above. We did not build it into the mount.

| Steps | The program sees | The pipe has | The file should have |
|---|---|---|---|
| The page is spliced and dropped, and the read ends | zeros | the new bytes | the new bytes |
| The same, and the program then stores zeros into its first four bytes | zeros | the new bytes | zeros there |

So the bytes can be recovered, and the proof was wrong to say that nothing shows them. But it is no fix:
- The two rows look alike to the mount, which finds stores by comparing. To mend the first undoes the store of the second.
- The program sees old bytes after its read has returned, and works with those until its `msync`.
- Nothing says when a pin has ended, so no page can be let go while the file is mapped. One page that was stored into and dropped 200 times left 200 pages in the pipe.
