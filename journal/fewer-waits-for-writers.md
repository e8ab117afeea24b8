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
| A mount follows another mount's `rmdir` with one request | One lookup for each directory that it had cached | |

These are counts, from traces and tests. The changes were timed only together: old and new in turn, on a busy machine, with a directory as the store.

| | Time, ms | The server's CPU, ms | Records in the log |
|---|---|---|---|
| Publishing 1,000 layers | 2,105 → 785 | 1,758 → 400 | 2,405 → 107 |
| `touch` of 3,000 files | 805 → 643 | 609 → 315 | 177 → 96 |
| Removing those | 620 → 585 | 441 → 225 | |
| `rsync -a` of 1,546 files | 2,556 → 1,625 | 2,071 → 560 | 1,685 → 95 |
| `cp -a` | 593 → 424 | 418 → 164 | 448 → 31 |
| `rm -rf` | 166 → 149 | 141 → 62 | |
| `rm -rf` of what another mount has read, before the last change above | 655 → 728 | | |

## What it costs
A client that dies can lose a directory, as it could lose a file. It is reported in the same way, and no other directory gets its id.
Whoever looks into a directory that is being filled may wait for up to 24 more requests.

## What was not built
| Option | Why not |
|---|---|
| A buffered `rmdir` | A process on another machine may have the directory as its working directory, and `getcwd` asks no file system. So that mount must hear before the `rmdir` returns |
| Long timeouts for the names of new files, to save `rsync` its lookups | A rename of such a name must first take it from the kernel, which costs as much as the lookups |
| A quicker `ls -l` | It asks for `security.selinux` and `system.posix_acl_access` of each file, and Linux caches neither for this mount. Two requests a file are the floor while extended attributes are supported |
