# W22. A frozen mount shows replaced bytes

This is fixed for pages and sizes while only the mount's own process stands still, and open otherwise.

## How it showed
A review of commit 61f4243 found it. A mount's process was stopped. Another mount replaced a page and synced it, and a mapping and `sendfile` on the first still gave the old bytes.

## Cause
Linux serves those from its page cache and consults no timeout (`filemap_map_pages`, `filemap_splice_read`). A sync passes a reader that has been silent for a read lease.

## Fix
A small process, `fuse-deputy`, shares a table with the mount. For each open file that has pages, that says until when no sync can overlook them. Pages that are lent under the right to buffer last as long as that right.
If the mount has given no sign of life for 0.1 s, the deputy drops each file's pages an eighth of a read lease before their time. Their users then wait for the mount.

A drop waits at a dirty page until the mount has answered its write-back, so no store is lost. It also waits at a page that is being fetched. So each drop has a task of its own, and one that takes over 8 ms is begun again in four parts.
The deputy is not the watchdog, which therefore never waits, and frees those tasks if the mount is killed.

`sendfile` also ends at the kernel's size without a request, so the deputy [invents a greater one](W3-reads-that-do-not-ask.md), which the mount has offered it (`io/fuse/src/offers.rs`).
It first drops the pages and passes the inode's lock. That waits for any fetch or `lseek` whose answer the mount had decided on. It raises the size only if the mount has not touched its ledger since,
and the mount looks for such sizes whenever it takes the ledger. So nothing is answered in ignorance of one, and the mount takes it back when it wakes.

## What is left
- **The deputy is frozen too,** as with a whole container or machine. Nothing of ours runs then. A trial in which fanotify made every read ask mended the calls and not the mappings. It also made `cp` of a growing log fail,
  and cached reads a hundred times slower. The only other way is for every sync to wait for a silent reader without end, which breaks D7.
- **A dirty page** stays readable by `sendfile` while it waits for its write-back (`fuse_launder_folio`). It is old only once its mount has been silent for a write lease. The deputy has 128 tasks with which to go around such pages.
- **Sizes,** where that drop or that lock waits for the mount, or the file is open with `O_APPEND`. The deputy cannot tell a call that the mount has yet to read from one whose answer is decided,
  after which a greater size would show zeros (`fuse_short_read`). And each file takes a task, so thousands take too long.

**The first two have no fix.** `filemap_splice_read` looks only at the size and at whether a page is up to date, so only a running task can stop it, and a dirty page cannot go before the mount has answered.

## Cost
Each mount has one more process, which wakes 40 times a second. A mount that stalls for about half a read lease loses the cached pages of its open files.
The plans now cover every file that is open for reading, four times a second. After a longer stall each costs a look at its inode, and until then [W7](W7-size-of-kept-writes.md) shows 64 MiB too much.

## Tests
The cases `mapping_on_a_frozen_mount_shows_replaced_bytes`, `sendfile_on_a_frozen_mount_sends_replaced_bytes` and `frozen_mount_loses_its_old_pages_and_none_of_its_stores`.
For sizes, `sendfile_on_a_frozen_mount_misses_a_synced_append` and `reads_that_waited_for_a_frozen_mount_are_wrong`. `mapping_on_a_mount_whose_deputy_cannot_run` is expected to fail.

## Attack
A mount was frozen until its deputy's tasks waited at a dirty page, or at one that was being fetched. It was then killed, told to stop, unmounted by force, or killed with all of its processes.
On Linux 7.3 no process was left and no caller stuck. A mount that was frozen past its write lease, with some write-backs already queued, reported its stores as lost and undid nothing.

A mount with 150 or 2,000 open files was frozen, also twice in a row and through moves and takeovers. The deputy's sizes gave no zeros, and reached no `stat` or `lseek`. It spared [an evicted writer](W35-evicted-writers-reads.md), which is mended.

**On 6.12 the deputy widens [H23](H23-killed-with-its-watchdog.md).** If the watchdog is killed too, the waiting tasks keep the connection open, and callers stay stuck until `umount -f`. Killing only the mount frees them.
The deputy stays, since old bytes are worse. This way to H23 has no case of its own.

## Verdict
Fixed for a mount whose own process is frozen, but for the files above. Impossible if the deputy is frozen too. Left to try: to have the mount mark in the table which files have a request in hand, so that the deputy could pass the calls that came after the freeze.
That mark would have to be set before every answer to a `read`, an `lseek` or a change, and cleared only by a pass of the inode's lock, since a wrong one gives zeros in place of a missed append. We have not built it.

## Since the gate on reads
The deputy now shuts [the gate](../read-gate.md), and invents nothing. So `sendfile` and its like wait on a frozen mount whatever the file's flags, dirty pages and calls in hand, and however many files there are.
The verdict above was wrong about dirty pages, and about a deputy that is stopped by a signal: it keeps a timer of the kernel set, whose `SIGCONT` wakes it. A killed deputy is replaced within 0.1 s, unless its mount is frozen already.
Drops that have stopped no longer count against its 256 tasks, so up to 8,192 files with fetches do not keep it from the others (`frozen_mount_keeps_old_pages_behind_many_fetches`).

**What stays, and why.** The deputy may not run either: its control group is frozen, its machine is paused, or it is starved for over an eighth of a read lease.

1. A load from a mapped page runs no code of the kernel, and a page is unmapped only by a running task. After a pause of the machine, the reader may be the first to run. The sync elsewhere can therefore either return, and be missed, or wait without end, which promise 4 forbids. So for mappings no fix exists.
2. For `sendfile` and its like, the kernel consults the size, the page and the fanotify marks. None of them has a timeout, so each stays as the last running task has left it. The only state that is safe after a pause at any moment is a gate that is always shut. That is a mount without a cache for any read, since the event does not tell `read` from `sendfile`: see [the cost](../read-gate.md#cost).
3. Moving the deputy out of the mount's control group would mend only a paused unit. A container cannot see beyond its own group, and a machine's pause stays.

On a frozen mount whose deputy runs, a *mapping* can still show an old page that lies behind a dirty or locked one of the same file, once about 500 drops have stopped. Each further page to go around takes a sleeping process, so some such bound must remain.

## Why a gate that is always shut is no fix
[A review](../review-of-the-rules.md#the-proofs) counts it as one for `sendfile` and its like. But a permission event does not say which call it is for, and a mark cannot be limited to some.
So every `read` of every mount would wait for our process, and cost it an `OPEN` and a `RELEASE`: 62 µs in place of 0.6. That is a mount without a cache, and slower than one with direct handles. Mappings would show old bytes all the same.

Nor can the gate shut by itself. An ignore mark ends in three ways: by a call, by a write through its mount, and with its inode, mount or group. Each takes a task, and the end of the group lets every read pass.
Even a timer inside the kernel would not do. When a paused machine goes on, a reader on one processor can run before the timer on another, and the machine's clocks may not show the pause at all.

## The exact conditions in release 0.2.0
- **A frozen mount relies on its process `fuse-deputy`** (W22), and a dead one on its watchdog (W90). The deputy shuts the gate on reads and drops the pages an eighth of a read lease
  before another mount could replace them. That fails if it cannot run, as in a paused container, so stop a mount and do not pause it. Linux keeps a dirty page until the mount has answered for it, and stops a drop there and at a page
  that is being fetched. The deputy goes around about 500 such pages of a file, and a mapping can show old bytes behind more.
