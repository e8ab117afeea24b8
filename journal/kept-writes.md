# Keeping the writes that the store refuses

## The problem
A mount dropped its buffered writes as soon as the store said that it was full, and marked the file as incomplete. That was honest, but programs are not built for it.
A disk that was full for two seconds left a SQLite database that could not even be read on that mount, because its loss had more than 64 pieces and could no longer be mended.
A refused write-back of the WAL's index destroyed commits that had been synced long before. And one lost line of a log failed every later `syncfs`, with no remedy but to find the file by its id.

Keeping the writes is easy. The work is in everything that used to wait for them, since it could now wait for ever.

## What waits, and for how long
A refusal is an event. It fails every write and sync that is waiting, and answers every reader. A later write or sync has the store tried again, and waits for that one answer.
We considered failing those at once, but then a program that frees room and syncs would fail for no reason. Readers do not wait for a try, since `rm` makes several calls and a refusal of keys takes time to confirm.

- **Other files.** Kept writes can fill all 64 MiB of a mount's buffers. We considered an allowance of their own, which only moves the limit, and refusing all writes, which is wrong when a small file
  would fit. Instead, nothing new is buffered while anything is kept. That needs no room, and each write hears its own fate. Its price is a round trip for each write meanwhile.
- **Retries.** The files of a mount take turns, with one block in each half of a read lease, and all try when one has succeeded. With 20 kept files that is 10 uploads in 10 s.
- **Write-backs.** To make them wait would be simplest, but Linux then holds up `msync`, `munmap` and `truncate`. So they are accepted even without a hold. At first they waited beyond 256 MiB, which only put the hang off. Now it is the next *fetch* that is refused there, and a page that has been written back is dropped, so that a further store must fetch it. The bound is thus 256 MiB and the pages that the kernel has. A block therefore gets its name when it is sent, and not when it is sealed.
- **Buffered creates** could have been kept too, but every request in their directory waits for them. The shard now makes them from the reserve and recalls the delegation, which has at most 64 under way.

## What another mount sees
Its reads fail. But `rm` begins with a lookup, and Linux wants attributes with that. At first we gave the committed attributes to everybody. GNU `tar` does not open a file whose size is zero,
so it archived a kept frame as empty and reported success. And the independent check saw `sendfile` end before an append that was being kept.

We traced the programs that make room. `rm -rf`, `find -delete` and `shutil.rmtree` call only `unlinkat`, which needs the lookup alone. `rm FILE` calls `fstatat` first, and gives up on an error if it might have to ask its user.
Every truncate by path begins with a check of permissions, for which Linux sends the very request that it sends for `stat`.

| `stat` from another mount | Why not |
|---|---|
| Shows the committed attributes | `tar`, and `rsync`'s quick check, go wrong without a word |
| Fails, as does every such request | No mount could truncate the file, and `rm` would fail at a terminal |
| Shows the writer's size, as NFSv4 does with `CB_GETATTR` | The size would go backward if the writer then expired or fell silent, against the third promise |
| Shows that size, and the shard commits it | A frame would have its full length and zeros inside if the writer then died |
| **Fails if `/proc` shows a `stat` by anything but `rm`, or shows nothing** | It names one program. A caller that the mount cannot see can remove the file, but not truncate it |

For such a caller one of three things must go: a true `stat`, a size that never goes back, or the truncate. Only the last is an error and not a wrong answer.

The kernel does get the writer's size, with a timeout of zero, so that `splice` asks for a page and fails. A writer whose flush is refused has the file's other holders catch up at once, which costs one request for each refusal.
Nobody tells them if the writes are lost, so a mount asks twice a second while it has such a file open. Meanwhile it fails a short read of pages, which the kernel could ignore and fill with zeros.
We first meant to give the committed size and one byte. But for a moment after the commit, a reader would then have had the first byte of a record and the end of the file.

## Damage and the quarantine
A flush that met either used to lose its writes. Both can be mended, so those writes are now kept too. Two things had to follow. A renewal no longer fails for a damaged inode, or the hold would have lapsed.
And a kept flush is sent again under a new number, which would have killed a second server, so the quarantine refuses all flushes of that session to that file.

## Overtaking
A truncate from another mount must be atomic with the discarding. If the writer discarded first and the truncate then failed, a write would be lost with nobody told. If the writer made the truncate on the other's behalf,
it could take effect after its caller had expired. So the shard makes it, logs its size in the writer's hold, and shows the writer nothing until it has fetched that. No message announces it: whoever truncates
takes the writer's capability, so a writer without one asks.

A removed file may be open elsewhere without a hold, for up to a read lease, or longer on a frozen mount. To wait until that is ruled out would keep the writes for 22 s, and send them into the room that `rm` had just made.
So the shard frees the file at once if nobody else holds it, and such a reader gets `ESTALE` and not old bytes.
Its read needs the writes that the removal has discarded, so no right answer is left to give.

## Stores that are kept without the right to buffer
That right is logged and has one holder, so a mount cannot get it while the log is refused, or while another is keeping writes to the file. It kept its write-backs all the same, and other mounts read past them.

| Option | Verdict |
|---|---|
| Take the right before a page is handed out | [Too costly](stores-in-order.md#the-options), and reads must go on while the log is refused |
| Let several holds buffer, in a logged order | It does nothing for a refused log, and a merged write-back could then undo the other's stores |
| Note every session whose request is dropped | Others may still cache the file, and a request that is being dropped cannot wait for their revocation |
| *Chosen:* `Keep`, which is not logged and lasts a read lease | The shard asks such a keeper as it asks a buffering writer. A write-back returns only once that is in force |

A move or a takeover forgets it until it is sent again, within a quarter of a read lease. Neither happens while the log is refused, and otherwise the first keeper's hold covers that gap unless the store recovers within it.

## Mending a loss
Lost ranges are now an exact set, with a million pieces for the whole mount. Beyond that a range is not split, so a loss can always be mended by writing in order. A mapping mends the bytes that it is known to have changed.

That is not enough for SQLite, which syncs a hot journal before it rolls it back, and never rewrites the journal's lost end. We weighed four rules.

| A sync through a new descriptor succeeds | Why not |
|---|---|
| Never | No program on that mount could read the database until a person had stepped in |
| Once somebody has been told, as with Linux's `errseq_t` | It hides the loss from the second of two jobs |
| Under a lock that was lost in the same expiry, in the same directory | We built this. It also passes a renderer's log beside its lock file, which the independent check's load has |
| **For a SQLite database and its journals, while the mount has it locked** | It names one program. Another database with a journal needs `baton losses --acknowledge` |

No general rule passes both tests. LMDB takes its lock on another file and leaves its lost pages unused, so to us its next `fdatasync` is the same as that of a second job which appends to a damaged log.
The rule at first passed any descriptor of a locked database, so one idle `sqlite3` hid a lost copy from every other program. It now passes only the descriptor that took the lock.
It also passed SQLite's own sync of a database that an unsynced `cp` had left with a hole, which SQLite cannot repair. So a loss now remembers whether its file was in use with record locks, and only then is it passed over.

## Wrong guesses
- We accepted write-backs without the right to buffer, since nobody is promised a mapping's stores before a sync. But `munmap` promises them too. A random test of two real mounts against a model
  failed within 20 s in three of three runs with mappings and a full store: the other mount read old bytes. Its synced write could also be undone when there was room. To make such write-backs wait would hang `munmap`, so their writer now takes that right first, at the price of one request.
- We let a refusal stand until a try had succeeded. The simulator found reads that failed 10 s after the store had recovered, behind a try that was only slow. A refusal now lapses after a try of one and a half read leases.
- We believed a refusal when it arrived. The independent check froze a mount on a full store, and on waking it failed three other mounts' reads, 18 s after there was room.
  A client that finds itself a read lease overdue now forgets its refusals, and for a quarter of a lease takes any more as a reason to try again.
- The first run with the core's invariants found a file that was dropped during an expiry while it was still listed as kept. The mount would never have buffered again.
- We discarded the times of the writes that a truncate had cut off, and mtime went backward under a slow clock. What is left of them is now committed as an empty flush.
- Once the checker of progress no longer excused a full store, it found lookups that waited for as long as it lasted. They needed the head of a directory that had never been stored, and a shard explains a missing head only while it serves.
  Others went to and fro between the two shards of a move that could not end.
- A flush from before an expiry that was answered `PastGrant` was sent again as a new request. That was so before, and keeping would have made it common.

## How we know
The simulator's checkers used to excuse every write near a full store. They now excuse none, allow `ENOSPC` only within a write lease of the fault, and let no call miss kept writes.
`RefusedWritesAreKept` and `TruncatesCutKeptWrites` show that they can fail. `testing/sim/tests/stories/kept.rs` has the stories, and `testing/cluster/tests/expiry/losses.rs` those that need a kernel.
