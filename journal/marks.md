# The shard records a loss for the machine (L600, L800, L644, W1004, W1005, W1007, H1002, H1003, W1101, W445)

## The problem
A mount kept a file in `/run/baton` with the ranges that it had not stored, and the next mount at the same path took those for lost. Independent tests of restarts and of the kernel's side found nine faults in that and around it.
A mount at another path or with another `/run` knew nothing (L600), stores into mappings were not listed (L800), and an incomplete file could be copied (L644). The list lagged behind commits (W1004), had one range for each file (W1005), and was read by a mount in another container (W1007).
A mount's own loss ended only on that mount (H1002, W1101). And since the recipe for tasks ended in `syncfs`, one lost line of a log failed every later task on its node (H1003).

The rule that all these broke: **one place must know what a machine has lost, and must learn of it in the same step that loses it.** Only the shard is in that step.

## The design
[The protocol](../docs/protocol.md#lost-writes) has it in four sentences. A mount already logged a `Show` before its first buffered write. That request is now a `Mark`, which also says which machine and which bytes.

### How a mount hears of a record
| Option | Verdict |
|---|---|
| Ask the shard at each `open`, `fsync` and `rename`, as the prototype did | An `open` of a cached file would cost a round trip. Not built |
| Ask every shard once, when the mount starts | It misses a later loss of another mount of the machine, and no file could be read until all shards had answered. Not built |
| Let nobody cache a file that has a record | No new fact is needed. But a texture whose mapper had crashed would stay uncached on the whole farm. Not built |
| **A fact beside the inode** | Chosen. A file without a record costs no request while its inode is cached |

### Which bytes are lost (W1005)
The shard can know only what was logged before the write returned.

| Option | Verdict |
|---|---|
| No ranges, as in the prototype | No rewriting ever mends an inherited loss, which breaks D26 |
| Log every write's range | Every write waits for the log, which ends buffering |
| Send ranges without waiting | After a cut, nobody can tell whether the list is complete |
| Keep the file in `/run`, only to narrow the record | Exact and cheap, but it keeps the second mechanism and its containers |
| **The first eight marks of an open file are exact, and later ones are wide** | Chosen. A write that continues the last, or appends, makes the mark wide at once |

So W1005 is ended for up to eight separate writes, and not beyond. After more, or after a stream, the retry must rewrite the whole file, and truncate it if it had grown. That is an error too many, and never a wrong answer. It is a step back for a stream that is retried without `O_TRUNC`.
A mount that lives through its expiry knows its exact bytes, and narrows the record to them.

### Which mounts fail `syncfs` (L600 against W1007)
L600 wants a mount at another path to fail, and W1007 wants one in another container to succeed. Both are on the same machine. What tells them apart is whether the mount may have replaced the loser: it has the same path and mount namespace, or it started after the mark was made.
Calls that name the file fail on every mount of the machine.

### A shard with no room
Records used to be gathered into one for each subtree, which names no machine. Doing that for each machine would stop a node for files that are whole. So the bound is on marks: a full shard refuses them, and the mount writes through.

### The dead mount's holds
An independent night with a scheduler found that a new task waited 18 s to append to a log, for the hold of its node's killed mount.
Each mount locks a byte of its mount namespace's file. So the next can prove that no earlier one in its place runs, and has the shards evict those. An eviction is safe even if that proof were wrong, as for a cloned machine with the same boot id, and a linked session is never evicted so.
A mount in a new container, or with another credential, cannot do that, and the holds last their write lease.

### Tasks
`baton run` reads a stamp from the mount before the task, and again after a flush. We took an extended attribute, and not the mount's socket, since that is out of reach of ordinary users and of other network namespaces.
Stores of an old mapping that come to light later do not change the stamp. Otherwise one hung task would fail every new one.

## Wrong guesses
- **We first had every reader wait for a dead mapper,** as the prototype did. Only its own machine need. A mark of pages alone now holds up nobody else, and the fact tells that machine's mounts to wait.
- **We first refused every read-only `open`.** That broke programs which open a file only to sync or lock it, among them the older case of L309. Reads fail instead. But `sendfile` and `cp` copy a file with no stored bytes without any read, so such a file still cannot be opened.
- **An appender's sync was first excused always.** The same case rewrites a journal's header and then appends. A file that has been written in place since its loss is no log.
- **A record that has ended does not always mean a whole file.** It also ends when a nameless file is freed, which may be open here (P682).
- **`syncfs` first asked every shard each time.** The package's `umount` makes that call, so an idle mount could not have been unmounted without its servers. Marks from before a mount's start are finite, so it asks once. Only a predecessor that still runs can add to them, which a lock on the namespace's file tells.
- **A write that waited for a wider mark first had the buffer sealed,** as any waiting write does. So each stream's first piece became a block and a flush of its own. A test of the cache directory noticed, since it expects one block.
- The check's `baton losses --acknowledge` had never reached a mount, which is in another network namespace. That showed only once reads were refused.
- By reading, and not by a test: a loan that waited for its mark would have yielded to a rival's recall each time, and two mappers would never have got a page. The answer to the mark now promises the loan.

## Costs
These are counted from the code, and not timed.

| What | Before | Now |
|---|---|---|
| Logged requests before a new file's writes are buffered | 1 | 1 for one write or for appends, 2 for a stream, and up to 10 for scattered writes |
| A mapping's first page | 0 | 1, and 1 more if it is released with nothing to flush |
| `fsync`, `link` or `rename` of a file whose inode is not cached | 0 | 1 question |
| A mount's start, in the background, and the rename of a directory | 0 | 1 question for each subtree |
| `syncfs` | 0 | 0, unless an earlier mount still runs in its place |
| Each buffered write | A `pwrite` to `/run` if it widened its range | Nothing |
| Below level 16 | Buffered | Written through |

## What an independent test of a node found
| Id | Cause | Outcome |
|---|---|---|
| W1301 | `fallocate` and long appends borrow a file only to keep others out, and that marked its pages | Fixed. Only a fetch marks them. A file that was written only with `O_SYNC` has no mark, and is still listed as doubtful, which fails no call |
| W1302 | Any page that is fetched beside a writable descriptor could be mapped and stored into | Open. Only `/proc` could tell, and that is a guess. Taking idle pages back would be sound, but each drop risks L14 |
| H1303 | SQLite writes its lost journal again without truncating it, and the mark of a stream has no end | Open. It is the rest of W1005, and a step back from exact ranges |
| L1304 | `tar` opens no file that `stat` calls empty | Open. A `stat` that failed would stop a retry's `cp` and `mv` onto it (tried, with strace). A read at the end of an incomplete file is fixed |
| H1305 | One write at a log's end by `lseek` made it no log, and `F_SETFL` was not noticed | Fixed. That write's own sync still fails, since it cannot be told from the start of a new attempt |
| P1306 | The next mount waited out its dead predecessor's holds | Fixed, [as above](#the-dead-mounts-holds) |
| L1309 | Pages that were lent below level 16 stayed unmarked after the upgrade | Fixed. A loan without a mark asks again once in a write lease |
| P1310 | A failed task's orphan went on under its lost lock | Fixed. `baton run` adopts orphans, and kills them when it fails. It still waits for the command first |

## What is left
- A file that was mapped for writing when its mount died counts as incomplete, even if it had been synced. Linux tells of no store.
- A mapping through a writable descriptor can still load an incomplete file in two cases, since a fetch does not say whether it is for a store. One is that the mount has begun to mend the file, as SQLite does with its `-shm`. The other is that the mount has itself lost stores into it. We first refused that too, and a hung task's late store then killed a healthy program's new mapping with `SIGBUS`.
- A program that trusts `stat` and never opens the file, as `tar` does with an empty one, is told nothing.
- A mount in another time namespace compares its start with marks by another clock. That concerns only `syncfs` at another place.
