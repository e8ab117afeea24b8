# Sync on kernels that do not pass it on

## The problem
We believed that Linux has sent `FUSE_SYNCFS` to a mount on a block device since 5.14, and checked only the protocol's version. In 6.1 and 6.12, only virtiofs
sets `fc->sync_fs`. So on Debian 12's own kernel `sync` and `syncfs` succeeded and did nothing, and our own test said so the first time that we booted it.

## What we could do
| Option | Verdict |
|---|---|
| Write through, as a mount without a loop device does | Honest about `write`, but every write waits for the store, and stores into mappings are not covered |
| Keep a page of one of our own files dirty | These kernels copy the page and end its write-back at once, so a sync does not wait for our answer |
| Keep a page of the loop device dirty, and serve the file behind it | Chosen. Both calls end by writing that page and waiting for it. The code is `io/fuse/src/sentinel` |
| Use that on every kernel | No. The request is better in four ways, listed at the end, and costs us only an opcode |

The mount finds out which it needs by calling `syncfs` on a small file system that it makes for the purpose.

## The races
Each remedy with a test was taken out once, under 6.12, to see that test fail. The tests are in `io/fuse/tests/sync.rs`.

| Race | Remedy | Without it |
|---|---|---|
| A write returns after a sync has begun, and a second caller finds no dirty page | The next page is dirtied *before* the sync begins, so a caller always finds a page whose sync is still to come | With the page dirtied after the sync, callers returned before their own writes were covered |
| The flusher, or reclaim, writes the page | It is treated as a sync, and so dirties the next page too. That costs a needless sync, which under 6.12 came every 5 s | |
| Compaction locks the page and waits for its write, while we want the lock to dirty it | Two pages take turns | Read in `mm/migrate.c`, and not provoked |
| The device's error is a flag that the first caller clears | We let the write succeed, and record the error in the superblock, by failing the write-back of a file that has no name | Of four callers, some got success during a lasting failure, and `ENOSPC` became `EIO` |
| The store that dirties that file can meet a write-back of its page, and then waits in `fuse_page_mkwrite` with our address space locked | A child process makes the store | Not provoked in the mount. But the tests made their own stores in the process that served them, and under 6.1 hung in just this way |
| A sync only starts the write-back of mappings | We put an echo at the end of the kernel's queue, and wait for every write-back that came before it | 0 of 10 pages were covered |
| A truncate or `fsync` holds those write-backs back | We first pass through the lock of each file that is open for reading and writing, by a notice | 0 of 10 pages |
| So does the limit of 8,192 background requests | We repeat until fewer were under way | 28,532 of 32,868 pages |
| The mount is killed during a sync. Closing the loop device then waits for a lock that the caller of `sync` holds | The thread that serves the backing file has a table of descriptors of its own, so its death alone fails the write | Read in `block/bdev.c`, and not provoked |

## Wrong guesses
- We meant to use `FUSE_NOTIFY_RETRIEVE` on the root as the echo. These kernels allow it only for regular files.
- We meant to open and `fsync` each mapped file, which is the kernel's own way to wait for write-backs. That would break leases and raise inotify events at each of those syncs.
- We first made the loop device in the private namespace in which the [hidden root](ordinary-user.md) is mounted. The serving thread kept that namespace alive, and no unmount ended.
- We expected the flusher every half minute, which is the age at which a dirty page is due. It came at each of its rounds, 5 s apart.
- We took Debian's 6.1 to lack expire-only names, which came with 6.2. It has them, and offers the feature's bit. A version says nothing, so `Abilities` never looks at one.
- We took a user namespace to have no way to abort a connection, since it cannot mount `fusectl`. A forced unmount does it, so the watchdog now falls back on that.

## Write-backs that a drop does not wait for
The first whole run of the tests under 6.1 found an `fsync` that missed a store into a mapping from before an expiry. It collects such stores by dropping their pages, as `rename`, `link` and the end of a mount do.
But before 6.16 the flusher copies a page and calls it clean at once, and `fuse_launder_folio` waits only for a dirty one. So a drop is now followed by the same wait for write-backs as a sync, for that one file.
It costs two echoes for each file that is open for reading and writing and has had pages, on those kernels and on mounts without a loop device. Whether it has pages *now* says nothing, since a write-back outlasts its page.

[A revocation](stores-in-order.md) waits in the same way. It used to wait only for the write-backs that we had read, and under 6.1 another mount's write overtook one that was still in the kernel's queue, and was mixed with it.

A truncate, `fsync` or `close` holds write-backs back, with the file's lock. The caller of a `link`, or of a file's `rename`, has that lock itself. The rename of a directory must pass it, and under 6.1 we saw one succeed without.

| Option | Verdict |
|---|---|
| Wait for the lock, as a sync does | It can wait for ever. A rename does not say which inodes it has locked, and if another mount has just put a directory in a file's place, the caller holds that file |
| Wait only for a truncate that we have in hand | It misses one that has yet to send its request, and `fsync` and `close`, which send none while they hold anything back |
| Give up after a while, and rename | That is a guess that no thread is starved |
| *Chosen:* wait while a truncate or a write-back of the file explains it, and otherwise fail after 2 s with `ESTALE` | The kernel then unlocks everything, looks the names up afresh and tries once more. Any other request that has the lock proves that nothing is held back, so a slow `write` holds up no rename |

## What remains worse than with the request
- The caller waits for a page, so it cannot be killed meanwhile.
- An error is told once through each open file, as on a local disk. So a failure that the flusher met can be told after it has been mended, and of
  threads that call `syncfs` at once through one descriptor only one may be told. The write of the page does not say who wants it, so we must record every failure.
  We could use the record up with a `syncfs` of our own, but that would also hide a loss that is told only once. A false alarm is the lesser evil.
- If the mount has left its mount point, we cannot open the file that has no name, and fail the device's write instead.
- When the mount has died, [another process](bugs/L15-syncs-of-a-dead-mount.md) dirties the next page. If that is killed too, the first `syncfs` fails, and later ones succeed.

A `write` costs two more short locks. A `syncfs` can cost two syncs, since the kernel starts the device's write-back once before it waits.
