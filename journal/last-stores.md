# A file that was only read survives its mount's crash (W1302, P1750)

## The problem
Our own black box, with `--faults kill-mount --loads grow,tail,slots`, failed most runs. [An earlier entry](checks-with-keepers.md) left two symptoms untraced.

- **`EIO` from a file that the dead mount had only read, by `read` on a writable descriptor.** That read bypasses the page cache, and so borrows nothing. But a second reader on that mount used `sendfile`, and a page that anybody fetches beside such a descriptor could be stored into. So it was W1302, which the judge conceded only if one process did both. The same holds for io_uring.
- **Short reads of a mapping.** The recorder loads a mapping by way of `pwrite`, so `SIGBUS` looked like the end of the file. It now takes the kernel's size first. A growing file never shrinks, so a load that ends below that size is recorded as `EFAULT`, and must be excused as any error is.

Seed 24102 had 285 such errors in 60 s: 254 that the judge conceded, and 31 that it did not. Those that it printed were from `lseek` (P1750).

## The wrong proof
[The entry on marks](marks.md#what-cannot-be-fixed) proved that W1302 cannot be fixed: a program that reads a page and one that stores into it send the mount the same requests, and after `SIGKILL` the shard has only what the mount had sent.
Both halves are true. But the kernel still has the dirty page, and the watchdog outlives the mount. It already dropped every page, and refused the write-backs that this brought about without a look at them.

| Option | Verdict |
|---|---|
| Mark only the fetches of faults | A mapping takes a page that `sendfile` has fetched with no request. Unsound |
| Search `/proc` for writable mappings | Out of date as soon as it is read, and SQLite's read-only mapping could be made writable by `mprotect` |
| A sentinel page, which every `mmap` of a writable descriptor drops | Our own drops and the kernel's take it too, so it says nothing of a growing file. It cannot help SQLite |
| Keep a descriptor of each lent file, and ask it after the death whether a write-back has failed | Exact. But it keeps the mount busy, breaks leases, and must be opened while a fetch has pages locked |
| Mark each write-back's bytes at the shard | One more commit for each `msync` and each take-back, and it does not cover a write-back that was never answered |
| **The watchdog counts write-backs, and leaves word in `/run/baton`** | Chosen. A living mount behaves as before |

None but the last was built.

## The argument
No store leaves its page except by a write-back. So a file lacks no store if all of these hold.

1. **No page is left.** Each drop has ended before the abort, and every fetch has failed since the death. Before Linux 6.16 a drop does not wait for a write-back that a lock's holder keeps back, so there the watchdog also passes each file's lock. It waits there for the mount's last thread too, and then empties the queue.
2. **The watchdog has read no write-back of the file.**
3. **Each write-back that the mount has read is committed.** The thread that reads one counts it in shared memory, before anything else. The count falls only once the client has taken that write-back, and has nothing uncommitted or lost of the file. So one that fails or is forgotten stays counted.
4. **No thread has died between its read and that count.** Each says that it is reading, and has the kernel copy the request's first 64 bytes to the same place. Unless those show some other request, no word is left.

Any doubt, any failure and the watchdog's own death leave no word, and the files stay incomplete as before. The watchdog gives up after two seconds, which only ever costs an error.

A thread of the dead mount can be stuck in a notice, at a page whose fetch only the mount could answer. It keeps the connection's descriptor open, so that fetch would never fail and no drop would end. The watchdog has the kernel send such requests again (`FUSE_NOTIFY_RESEND`, from 6.9), and refuses them.

The word only narrows the shard's record, so the record is still the one place that knows of a loss. That needed a stored change: a record had mixed the marked bytes with the lent pages, and from level 18 it also keeps the first apart. The word has the time at which its process began, and says nothing of older marks.

## Wrong guesses
- We first meant to have a thread only say that it is reading. A killed thread ends as it returns from a system call, and a reader that polls spends much of its time in `read`. By our estimate some crashes in a hundred would have left no word. So while a file could be mapped, a thread polls first, and reads by `readv`.
- The watchdog first waited until the mount's process had gone, which only an old kernel needs. The black box waits for just that, and then runs `umount -f`. One of its 25 kills then left a whole file refused. We take it that the unmount came first, since that build left no reason. The word now says why it vouches for nothing, and the same seed had 25 sound words in 25 kills.
- We thought of deciding before the eviction, while the hold still has its own mark. That needs no stored change, but fails for a mount that returns after a write lease.
- The check then searched `/proc` for the watchdog between dating a kill and making it. On a busy machine that took up to 0.7 s, so the judge missed the last writes, and condemned seed 24104 for them. It now searches first.

## The checks
| Check | Result |
|---|---|
| The black box with these loads, seeds 24101 to 24104, each on a build with the fix | All kept. In 24103 and 24104, on three busy cores, `umount -f` beat the watchdog in 3 of 42 kills, and 79 errors were conceded for that. The other two conceded nothing |
| The same with all faults and loads, seed 24013 | Kept: 129,465 operations, 22 faults |
| 49 deaths by `SIGKILL` and `SIGABRT`, some after a freeze, under seven kinds of mappers | 227 files lacked a store or a write, and all were refused. All 49 that were only read could be read |
| 32 deaths during or after `baton mount --replace` | 81 and all; all 32 |
| An independent test, with pinned pages, truncates and a second mount: 49 deaths | 269 and all; all 49 |

Two of the cases also passed once under Linux 6.12. We did not time the `poll`, and the simulator has no watchdog.

## P1750
Linux asks for the size with the handle before a cached read, and before a seek to the end. The first must fail for an incomplete file, so both did. The caller's stack tells them apart. A seek shows no more than `fstat` does, and the next read asks again.

## Cost
While some file is open for reading and writing, each request costs one `poll` more. The abort of such a mount waits until its pages have gone. A crash leaves a file of a few bytes in `/run/baton`.

## What is left
No watchdog can vouch after `umount -f`, which aborts first, or if it is killed with the mount. A successor with another `/run` does not find the word, and a file system below level 18 cannot use it. The black box concedes W1302 only without keepers, or after an `umount -f` at which the watchdog still ran, and only for a file that was open for reading and writing while its pages were used.
