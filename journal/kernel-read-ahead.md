# The kernel's read-ahead

**We built a way to decline Linux's guesses, and took it out again,** since [it gave a wrong answer](#why-it-is-out). It is [a patch](scripts/declined-guesses.patch).

## The problem
A mount gives Linux a window of 4 MiB, which streams need. Linux uses the same window around each fault, and its request does not say which page the program waits for.
So a task that touched 16 pages in each of three small files [fetched 2.2 MB as if it needed them](guesses-in-a-crowd.md#what-the-rest-is-made-of-h1743), and no [gateway could send less](parts-of-blocks.md).
In a large file, 16 faults fetched 42 MiB. The four requests of one fault could also pass for a stream, for which the client fetched up to 16 MiB more.

Tiles are innocent. For a `read` at a new place, Linux asks only for its pages.

## What Linux allows
| Option | Verdict |
|---|---|
| A smaller window, and our own read-ahead for the rest | Not built. 16 faults cover most of a file of 768 KiB unless the window is about 16 KiB. A mapped stream would then make 64 times the requests, which no read-ahead of ours saves |
| Change the window when a crowd comes, or at each `open` | Not built. Linux copies it at `open`, after our answer. A stream that was opened in a crowd would crawl to its end |
| Push pages by a notice | Not built. It would be a second way into the page cache, beside all that keeps pages from going stale |
| Answer a part of the request | Linux takes that for the end of the file |
| Find the fault's address | `/proc` does not show it |
| *Built:* fail the request | Linux then asks for the one page, on which the mount already relied. We thought that a request which fills no page could make none stale |

## The patch's rules
- **Only a fault's request is declined.** Linux asks for the size before each `read`, so a handle that has never done so is taken to be mapped. That needs no look into `/proc`, where a thread that has yet to fall asleep shows nothing.
- **Only after a crowd,** within five minutes. The page then goes to the client library like any small read, so a gateway that has room still sends its whole block.
- **Nothing is declined twice,** so the request that follows is never failed. Nor is a request of up to 128 KiB, or one for a file that may be stored into.
- **The mount relents.** The failed pages stay in Linux's cache, empty, and each would be asked for alone. So they are dropped, and nothing more is declined until the file is closed, after three pages in order, or any `read` of them, or 32 pages.
  While the crowd lasts, the bound is an eighth of the declined pages, if that is more.

One part has stayed in the client, with or without a crowd. A run in the middle of a file counts as a stream only after four requests or 4 MiB. A run of short reads counts after four too, where it had needed 64 KiB.

## What it gained
One build, with [a switch](scripts/order-switches.patch), on a busy machine. The night is `journal/scripts/mounts-in-a-crowd 70 14` with a round trip of 3.5 ms, twice in turn. It overloads its link throughout.

| After a crowd | Without | With |
|---|---|---|
| 16 faults in a file of 64 MiB: MiB fetched | 42 to 63 | 5 in one run, mostly whole blocks of 1 MiB for which the gateway had room |
| Sixteen mounts: MB sent | 872, 871 | 774, 788 |
| A task's p50; p99, s | 3.7, 3.6; 8.8, 8.4 | 3.3, 2.5; 5.9, 5.7 |
| Requests of the kernel for a task | 715, 730 | 771, 799 |

It did nothing for a program that reads a header and then maps the file, nor for snapshots. And it declined `POSIX_FADV_WILLNEED`, and the first request of a `sendfile`.

## Why it is out
- **It brought W3502 back.** A tester of reads touched a few pages in each 4 MiB of a file of some GiB, and then froze or killed the mount. Another mount's `fsync` returned while the mapping still had the old byte, for up to 1.6 s, in 10 runs of 11.
  The empty pages hold no bytes, but a drop has to go through them all. The mount counts the pages of open files, to begin that drop in time, and it counted only those that it had filled. No release had this.
- **Its cases rested on a speed.** They made their crowd by a stream, which a busy machine reads too slowly. One run of 20 failed, and then the full suite.
- **We could not try it under Linux 6.1 and 6.12,** for the same reason.
- **At full size the gain is in doubt.** There a request costs a gateway as much as 45 kB, so 16 pages cost what their whole block does.

Whoever takes it up must count a declined range like a fetched one, behind the same wait for room, and hand the declined ranges over to a replacement. The cases need a gateway that says that it is crowded when it is told to.

Any other readahead that failed, as over a damaged block, had the same gap. [Those pages now count](bugs/W3502-pages-of-a-silent-mount.md#pages-of-failed-fetches).

## Tests
The case `scattered_faults_fetch_megabytes_each` is expected to fail (H1743). The tests in `nodes/client/src/file/readahead.rs` are of the part that has stayed.
