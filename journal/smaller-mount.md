# A smaller mount

## The problem
The bugs were to be ended by rules, and the mount was to end smaller than its 20,767 lines at `e4e4725c`. Those are the `src` of `nodes/mount`, `io/fuse` and `cores/kernel-cache`, with comments and unit tests.
The rules deleted much, but the read gate, announced writes and FUSE over io_uring added more, and it reached 22,426. `duplicates` found next to nothing: what was there twice had been written twice, in other words.

## What went
| | Lines |
|---|---:|
| [FUSE over io_uring](request-cost.md), whose code is in `7d9f736f` and `0dc89994` | 539 |
| Second and third mechanisms for one job, listed below | 979 |
| A second type for a write, and the bell by which an old kernel's sync woke a reader. Most of this row is layout, since rustfmt now gives each operation one line | 77 |
| A second way to renew attributes, a second wait for a sync's write-backs, and repeated plumbing | About 280 |

Snapshots, fixes and work on speed added about 210, and it ends a few lines below the mark.

| Job | It had | It has |
|---|---|---|
| Know which pages fetches have locked | Two records, under two locks | One, in the file's `Pages` |
| Drop pages around those | Three loops | `drop_around` |
| See the kernel's queue pass | Two counts of echoes, and a marker that every request was compared with | `Queue`, and a call that returns |
| Read a caller's mappings; its credentials; its buffers | Three parsers; two; two | One each |
| Answer our own threads without the cluster | Two sets of made-up answers | `probers` |
| Have the kernel take in an owner | Two loops | `ownership` |
| Start a thread and wait for it | Pools, and six copies of a channel | `Pool::Own` |
| Locks and times | The kernel edge's types, and the protocol's | The protocol's |

## What stayed
| Candidate | Why |
|---|---|
| `may_have_missed` | [Announcements](cached-writes.md) leave two ways for a page to go back. With this net the page is then dropped. Without it, its next write-back would undo the write |
| The second fanotify group | Otherwise one followed log sends every read of the mount through one thread (H207) |
| Couriers | A thread for each notice would save 50 lines, and slow every revocation on Linux 6.1 |
| The sweep's check of pages, beside the deputy | The deputy keeps no record of what it drops, and runs only while we are silent |

## 100,000 open files
Eight processes open and read 100,000 small files. The mount is frozen for 3 s, and they read each again. One run each, on four cores of a machine whose load was about 200.

| | Most threads | Most memory | Reading again |
|---|---:|---:|---|
| Before | 2,086 | 1.2 GB | Not ended after a minute |
| Drops take turns, and only one that waits costs a thread | 63 | 7.5 GB, and rising | Not ended after two minutes |
| A late sweep leaves pages to the sweep | 127 | 0.93 GB | 35 s |

The second row showed an older fault. A sweep that woke 150 ms late began a drop of every open file's pages, which made the next sweep late too. The threads had only hidden how these piled up.
Now a file has one check at a time, and keeps its pages if its lease still holds.

What is left is 8 KB for each open file, and one core at rest. The ledger, the deadlines and the client each visit every open file several times a second. One deadline for each lease would end that.

`--memory-cache` now also bounds the files that are not open: the client keeps a fact for each 256 bytes of it, and the kernel is asked to keep an inode for each 512. The defaults are as before.
