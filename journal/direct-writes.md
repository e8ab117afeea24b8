# No write goes through the page cache (K10, K11, L204, U16, H210, H215)

## The problem
Writers used the page cache in three settings: where Linux [loses a ring's position](ring-positions.md), with `O_DIRECT` before 6.13 for the same reason, and with `-o loose_mappings` before 6.6.
Linux then copies a write into its pages before the mount hears of it. [Three rules](cached-writes.md) and a look at the writer's stack mended most of what follows from that, and each round found more:
a page that showed a write and then its old bytes (K11), a killed writer that took stores along (L204), a failed `O_SYNC` write that was kept (U16), two stalls (H210, H215), and stores that Linux 6.1 loses itself (K10).

## Options
| Option | Outcome |
|---|---|
| Mend each | K11's last race has [a proof that it cannot be mended](cached-writes.md#whether-that-guess-can-go), and L204's needs `cachestat`, which 6.1 and some sandboxes lack |
| Keep the page cache only for `O_DIRECT`, which would spare `fio --direct=1` on 6.1 and 6.12 | Not built. `fcntl` can clear the flag, and the rest of a short direct write goes through the pages, so all of the machinery would stay |
| Refuse only the rings' calls that use the position | Not built. Their request is that of a call whose own offset is the position, and fio's first write is such a call |
| **Every handle that can write is direct** | Chosen |

## What went
The announcements and the handshake without `HANDLE_KILLPRIV_V2`, the running writes, the originals of pages that may have missed a write, the record of which pages have bytes, and the reading of a writer's stack.
A write-back of a page without an original counted as all stored, since a write might have filled it. Only a fetch fills a page now, so such a write-back is reported as a loss.

## The price
One run of each, under emulation but for 7.3. All of them passed with release 0.2.1 and `-o loose_mappings` on the three older kernels.

| Program | 6.1 | 6.12 | 6.18 | 7.3 |
|---|---|---|---|---|
| Node.js 20.20, as it comes | Works | Works | Works | Works |
| The same with `UV_USE_IO_URING=1` (libuv 1.46) | Works | Works | `ENOTSUP` at its first write | Works |
| Node.js 22.22 with it (libuv 1.52) | Works | Works | Works | Works |
| fio 3.33 writing by io_uring | Works | Works | `EOPNOTSUPP` | Works |
| The same with `--direct=1` | `EOPNOTSUPP` | `EOPNOTSUPP` | `EOPNOTSUPP` | Works |
| fio reading by io_uring, or writing by libaio, with `--direct=1` | Works | Works | Works | Works |
| SQLite 3.40 with a journal, or in WAL mode with `locking_mode=EXCLUSIVE` | Works | Works | Works | Works |
| SQLite in plain WAL mode | "disk I/O error" | Works | Works | Works |

## An old fstab
`loose_mappings` and `ring_pages` are accepted and change nothing. To refuse them would keep a machine from mounting at its next start, also on the kernels where they never did anything.
A program that needed one gets an error at the very call that it needed it for.

## Tests
The cases of K11, U16 and L204 that run under 6.18 do so with default options, and that of K10 under 6.1 with both old ones. The cases that mapped a file for writing under 6.1 run under 6.12, which has the same write-backs and syncs.
Those that only repeated another case through the page cache are gone.
