# Fewer waits for programs that write trees

## The problem
`rsync`, publishing and `rm -rf` were slower than on the better peer. Traces of their FUSE requests showed where they waited:

| Program | Requests a file | Where it waited |
|---|---|---|
| Publishing | 14 | `mkdir`, 41% of its time |
| `rsync -a` | 23 | `chmod` of a closed file, 5.6 s of 30; the rename of a file above 16 KiB, 5.0 s |
| `rm -rf` | | `rmdir`, 3.2 s of 8.1, in three round trips each |

Each file also cost the shard one or two records in its log, although nobody was waiting for them.

## What was built
| Change | What it saves by itself | Its bound |
|---|---|---|
| A closed new file buffers its mode and owner, as it did its times | One round trip for each file of `rsync`, and the early flush that came with it | Until the file is linked, renamed or seen |
| A rename is buffered up to 256 KiB | An upload, a flush and a round trip for each such file | If the upload is refused, or another client waits, the bytes go in the flush. So nobody waits for somebody else's upload |
| `mkdir` is buffered from the ninth in a row | One witnessed round trip each | A delegation brings 15 serials, and passes on at most 64 inode numbers. Level 15 |
| `rmdir` follows the buffered unlinks without waiting for them, and its reply says whether anybody must catch up | Two round trips of three | |
| One step of a client is one write to its socket | A system call and a TLS record for each further message | |
| After 64 buffered changes in a row, up to 24 travel together, within 4 ms. Flushes and releases that nobody waits for start no append | Most of the shard's turns and records: see below | A sync, a recall or a reader hurries them |
| The kernel keeps the attributes that come with a create | One `GETATTR` for each new inode | |
| A mount follows another mount's `rmdir` in one round trip | Three round trips and three FUSE requests for each directory that it had cached | |
| Blocks are read from their sockets 64 KiB at a time | TLS asks for 4 KiB, so 15 system calls of 16 | The buffer exists only while bytes pour in |

These are counts, from traces and tests. The changes were timed only together: old and new in turn, on a busy machine, with a directory as the store.

| | Time, ms | The server's CPU, ms | Records in the log |
|---|---|---|---|
| Publishing 1,000 layers | 2,105 → 785 | 1,758 → 400 | 2,405 → 107 |
| `touch` of 3,000 files | 805 → 643 | 609 → 315 | 177 → 96 |
| Removing those | 620 → 585 | 441 → 225 | |
| `rsync -a` of 1,546 files | 2,556 → 1,625 | 2,071 → 560 | 1,685 → 95 |
| `cp -a` | 593 → 424 | 418 → 164 | 448 → 31 |
| `rm -rf` | 166 → 149 | 141 → 62 | |
| `rm -rf` of what another mount has read, before a mount followed in one round trip | 655 → 728 | | |

## Against the peers
`FILES=3000 scripts/bench --on rados --tls on --gateways 2 everyday`, on a quiet machine with 32 cores. "Before" is 397a3a09, and "now" is 02274860, with all its other changes. "Now" is the median of three runs, and the others are single runs. The short steps vary by a third, so `find` and `git status` are level with the peer.

| Step, in seconds | Before | Now | MooseFS | JuiceFS | Against the better | Target |
|---|---|---|---|---|---|---|
| `cp -a` of a Python environment | 13.2 | 11.5 | 23.8 | 20.2 | 0.57 | 0.5, missed |
| Publishing | 3.49 | 1.49 | 3.71 | 3.48 | 0.43 | 0.5 |
| `rsync -a` | 45.0 | 21.0 | 38.1 | 32.6 | 0.64 | 0.5, missed |
| `git clone` | 1.69 | 1.26 | 2.72 | 2.32 | 0.54 | 0.5, missed |
| `rm -rf` of what another mount has just read | 8.11 | 6.05 | 2.81 | 6.77 | 2.2 | 1, missed |
| Making 3,000 files | 1.44 | 1.19 | 1.50 | 3.53 | 0.8 | 1 |
| Removing those | 1.14 | 0.94 | 0.77 | 2.13 | 1.2 | 1, missed |
| `ls -l`, cold | 0.36 | 0.27 | 0.51 | 0.052 | 5.2 | 1, missed |
| `ls -l`, warm | 0.21 | 0.17 | 0.49 | 0.038 | 4.6 | 1, missed |
| `find`, cold | 0.50 | 0.35 | 0.40 | 0.42 | 0.9 | 1 |
| `find`, warm | 0.25 | 0.27 | 0.30 | 0.39 | 0.9 | 1 |
| `git status`, warm | 0.072 | 0.055 | 0.16 | 0.047 | 1.2 | 1, missed |
| Writing 512 MiB | 2.60 | 1.02 | 1.71 | 0.79 | 1.3 | 1, missed |
| Reading it, cold | 2.05 | 0.79 | 1.89 | 0.52 | 1.5 | 1, missed |

`rsync` now hardly waits for a server. What is left is 22 FUSE requests a file. `rm -rf` waits twice for each directory that another mount has cached: to revoke, and for that mount to drop its name.

## What went wrong
- Writing a step's messages after its lock let a process end before its goodbyes had left. A test of unmounting failed 5 times in 36, and 467e5d68 mends that.
- A mount that followed an `rmdir` asked for the directory's attributes three times. The kernel had just forgotten the directory, and the check of its owner brought it back. A trace of both mounts showed that; timings on a busy machine did not.

## What it costs
A client that dies can lose a directory, as it could lose a file. It is reported in the same way, and no other directory gets its id.
Whoever looks into a directory that is being filled may wait for up to 24 more requests.

## What was not built
| Option | Why not |
|---|---|
| A buffered `rmdir` | A process on another machine may have the directory as its working directory, and `getcwd` asks no file system. So that mount must hear before the `rmdir` returns |
| Long timeouts for the names of new files, to save `rsync` its lookups | A rename of such a name must first take it from the kernel, which costs as much as the lookups |
| A quicker `ls -l` | It asks for `security.selinux` and `system.posix_acl_access` of each file, and Linux caches neither for this mount. Two requests a file are the floor while extended attributes are supported |
