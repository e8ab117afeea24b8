# The kernel's read-ahead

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
| *Chosen:* fail the request | Linux then asks for the one page. The mount already relied on that, and a failed request fills no page, so none can be stale |

## The rules
They are in `cores/kernel-cache/src/declined.rs`.

- **Only a fault's request is declined.** Linux asks for the size before each `read`, so a handle that has never done so is taken to be mapped. That needs no look into `/proc`, where a thread that has yet to fall asleep shows nothing.
- **Only after a crowd,** within five minutes. The page then goes to the client library like any small read, so a gateway that has room still sends its whole block.
- **Nothing is declined twice,** so the request that follows is never failed. Nor is a request of up to 128 KiB, or one for a file that may be stored into.
- **The mount relents.** The failed pages stay in Linux's cache, empty, and each would be asked for alone. So they are dropped, and nothing more is declined until the file is closed, after three pages in order, or any `read` of them, or 32 pages.
  While the crowd lasts, the bound is an eighth of the declined pages, if that is more.

With or without a crowd, a run in the middle of a file counts as a stream only after four requests or 4 MiB. A run of short reads counts after four too, where it had needed 64 KiB.

## What it gains
| After a crowd | Before | After |
|---|--:|--:|
| 16 faults in a file of 64 MiB: MiB fetched | 42 | 3 to 5, mostly whole blocks of 1 MiB for which the gateway had room |

## What it costs, and what is left
- A mapped stream that begins after a crowd waits for three single pages and a drop. So does a `sendfile`, which asks for no size.
- `POSIX_FADV_WILLNEED` before the first `read` is declined too.
- A program that reads a header and then maps the file is served as before. That includes all programs and libraries, which use most of what is around a fault. So are files of snapshots.
- A new mount declines nothing until a gateway has refused it something, or said that it is crowded. Nor does one that reads the store itself.

## Tests
The cases in `reads/faults.py`, and the tests in `declined.rs` and `nodes/client/src/file/readahead.rs`.
