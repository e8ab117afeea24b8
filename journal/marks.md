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

The next section has what became of those that were open.

## The rest of the rule (H1303, L644, W1301, H1305, L1304, W1302, W1005)
Two things must hold together: nobody on the machine copies or vouches for an incomplete file, and a retry succeeds with no operator. They collide whenever a program recovers by reading its own files.

### A database loses no write (H1303)
| Option | Verdict |
|---|---|
| Exact ranges again, as in 0.2.1 | It mends only a journal that the retry happens to cover. A transaction that has spilled pages needs to read the database, which is refused |
| Refuse only the reads that touch lost bytes | SQLite rewrites page 1 in every transaction, and reads it before it takes any lock |
| Let whoever takes the lock anew read | `flock file cp` would copy an incomplete file |
| Commit every write under any exclusive lock | A task under `flock`, or HDF5, would wait for the store at each piece of a frame |
| **Commit the writes of a process that has an exclusive lock on a part of a file,** if the descriptor can read | Chosen. Nothing is lost, so nothing is refused |

The request of a write names its process's lock owner, so this reads no `/proc`. A program that the rule misses is as safe as before, and only needs an operator.
The price, with debug builds and keepers in memory on a busy machine, twice in turn: 100 small transactions took 2.7 and 2.1 s against 2.1 and 1.5. **One transaction of 4 MB took 1.2 and 1.1 s against 0.12 and 0.11.** We did not bound that by buffering again after some writes, since the long transactions are the ones that crashes hit.

### No pages of an incomplete file (L644)
A writable descriptor got pages if its mount had lost stores or begun to mend the file. Both are gone, so a mapping no longer mends. Two narrow cases remain, and an older test found the second.
- SQLite empties its `-shm` by cutting it to three bytes, and then maps it. So a file that this mount has cut that far gives pages to writers.
- After an expiry, a hung task can store into its old mapping, which counts as a loss. While a writer has the file open that found it whole since, writers keep its pages: they see the file without the fenced task's stores, which is right. We first allowed that only to the very descriptor, but by our reading a second SQLite would then have died on the first one's `-shm`.

### Each right to buffer begins with a blank mark (W1301)
The shard could not tell a mount that had marked nothing from a library that marks nothing, so it listed both as doubtful. A mount now says where it is once on each link, and the shard adds a blank mark to the change that grants the buffer. That takes no commit of its own.
It also ended a wait that nobody had reported: the next mount could evict its predecessor only through a marked hold, so the retry of a frame that was only created waited a write lease.

### A seek to the end (H1305)
Linux asks for the size with the handle when a program seeks to the end, and at no other time for a descriptor that can write. Writes that follow on from that size count as appends: they mend nothing, and their sync vouches only for them. A `pwrite` at the same offset still answers for the loss.

### What an independent test of these found
- **H1661, fixed.** Just after a crash, the next SQLite in WAL mode died of `SIGBUS`. The dead mount's shared lock on the `-shm` still stood, so SQLite took that for in use and did not cut it. Our own case had waited for an exclusive lock, and so missed this. A test of a lock now waits while a loser of the asker's machine has locks on that file.
- **With `mmap_size`, SQLite still needs an operator.** That is W1302.
- It lost no acknowledged commit through two crashes and two expiries, got no sync to vouch for lost bytes by eleven ways round a seek, and upheld the three arguments below by reading. It notes that L1304 is a choice, since its one true cure exists and is only slow.

### What cannot be fixed
The trials are in the commit "Try failing a stat, showing one byte, and taking idle pages back".

**L1304.** All that `tar` asks of an empty file is one `fstatat`. So does `mv` or `cp` before it replaces the file, and so does a retry that skips finished frames by `test -s`. The mount gets the same request from all three, and has three possible answers:

| The `stat` of an empty, incomplete file | `tar` | `cp` or `mv` onto it | `ls -l` | `test -s` |
|---|---|---|---|---|
| **Says 0, as today** | Packs it as empty | Work | Works | Renders again |
| Fails | Fails | **Fail until an operator comes** | **Fails** | Renders again |
| Says 1 byte | Fails | Work | Works | **Skips the frame, and the task is called done** |

Each cell was run. The second row breaks the demand that retries succeed, and the third invents a size and trades this loss for another. Two more answers suit only GNU tar: it opens a file that lacks a read bit, and 1.34 complains of a ctime that moves. A false mode would be copied by `rsync` and `chmod +x`.
The one true cure is that no file loses all of its bytes: the first write to an empty file would be committed. Each frame would then wait for a block, and a `write` that returns from the buffer is what the main job lives on. [Small files often get that anyway](first-writes.md).

That cure need not cost a block, and it is no cure. The commit "Try committing the first byte of an empty file's first write" does just that, and commits a first append whole. It takes a commit of its own there, which the mark's could have shared. Three frames of four writes each were lost in one crash:

| | Today | With the first byte |
|---|---|---|
| Their size on other machines | 0 | 1 |
| `tar` on the crashed machine | **Packs an empty frame** | Fails |
| `tar` on any other | Packs an empty frame | Packs one byte |
| The retry `test -s FRAME \|\| render`, under `baton run`, on the crashed machine | Renders it | **Exits with 0, and leaves one byte** |
| The same on any other | Renders it | **The same** |

It mends `tar` on one machine, and spoils such retries on all. They are unsafe today too, but only once a part of the frame has been flushed. By the code, a log would also wait for one more commit, and a write that fails could leave a byte. We did not time it, and took it back.
This completes the proof for an answer that does not deny the file or change its mode, as [a review](review-of-tests-at-level-18.md#l1304s-proof) has pointed out. `tar` is then safe only if `stat` fails or says more than 0, `test -s` only if it fails or says 0, and `cp` and `mv` work only if it does not fail. The three send the same request. So whatever we commit, one of them goes wrong for any file that has lost a write, unless no write is ever buffered.

The two other answers are wrong by themselves. If the file is denied and not listed, `tar` leaves the frame out without a word, and a create that had returned is taken back. If it is denied and listed, `rm -r` fails and `O_EXCL` has a second winner. A false mode is copied, and stops only GNU tar.

**W1302.** This proof was wrong, since [the watchdog outlives the mount](last-stores.md). `mmap`, `mprotect` and a store into a present page send us no request. So these two runs give the mount the same requests: a program reads a page through a read-only mapping, or it reads the page and then stores into it through a writable one. After `SIGKILL` the shard has only what the mount had sent, so it must answer both alike, and the second has lost a store. `/proc/PID/maps` is out of date as soon as it is read.
We tried taking pages back after two idle read leases. A file was then whole after a crash 6 s later, and still refused after one at once. It would drop the pages of every quiet mapping by a timer, and each drop can lose a direct read (L14). That trades an error for a loss, so it is not in.

**W1005.** The shard knows only what was logged before a write returned. Two streams that differ only in their last buffered write leave the same log, so a record that the shorter one's rewriting ends would vouch for the longer. To be exact, each write must wait for a commit, as a database's now does.

### The simulator
In the seeds whose mounts share machines, each mount now has a place of its own, and four of five that are killed are replaced there. The successor has the shards evict its predecessor, and the judges excuse only that one's losses. 100 new seeds passed, with four such replacements.
A later seed then failed, by the judge's fault. It took a `syncfs` on any mount of the machine as proof that a write was stored, which was right only while all had one place. It now counts those in the writer's place. The rule for mounts that start later is not judged there, since the simulator gives each its own clock.

## What is left
- A file that was mapped for writing when its mount died counts as incomplete, even if it had been synced. Linux tells of no store. A retry that only maps it again needs an operator.
- A program that trusts `stat` and never opens the file, as `tar` does with an empty one, is told nothing.
