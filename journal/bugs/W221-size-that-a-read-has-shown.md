# W221: a size that a read had shown went back

## How it showed
In two rounds of [the release's check](../check-of-the-release.md), reads and `stat`s of a growing file gave 80 bytes less than a `read` on another mount had found.
In both histories that reader ran on the writer's own mount, which had just been cut off. The write of those 80 bytes was in the buffer, and had not yet returned.

## Cause
Other mounts pass a silent writer unless it has [shown its size](../shown-sizes.md). Only `stat` and seeks counted as showing. But whoever finds a byte knows that the file is at least so long.

## Fix
Every view of a file that reaches beyond the committed size commits the buffer first, unless the hold is marked already. Reads, fetches of pages, `copy_file_range` and both seeks all take such views, so the mount's own rule for `SEEK_HOLE` is gone, and that commits too.
A `read` can also find bytes in pages that their write has filled. It asks for the size first, and that request now does the same.

We first built it with the mark, as for `stat`. That costs one round trip between two flushes. But other mounts' reads would then wait a write lease for a silent writer that had only read, which widens D15.

| Other buffered changes | |
|---|---|
| An overwrite | It shows no size, and D1 lets others miss a silent writer's bytes. A database would pay a commit for each read of a page that it has just written |
| A truncate, `fallocate` or punch | They are never buffered |
| A mapping's store | It cannot lengthen a file |
| Times | Only `stat` shows them, and it marks already |

## Cost
A program that reads back what it has just appended waits for a commit each time, and through an outage.

One run each, on a busy machine. The second build has other changes too.

| | 0.2.0: log records | Seconds | With the fix: records | Seconds |
|---|--:|--:|--:|--:|
| `maketx` of 1,024 × 1,024 pixels | 4 | 0.49 | 2 | 0.42 |
| `git clone` of this project | 89 | 1.44 | 82 | 1.34 |
| SQLite loads 100,000 rows with an index | 116 | 3.78 | 240 | 4.36 |
| `gcc -static` of an empty program | 9 | 0.20 | 17 | 0.22 |

## What remains
Where a write goes through the page cache, `sendfile`, `splice` and mappings on the same mount can take its pages without any request. Those calls show no size in the sense of B4, since on other mounts they may lag by D3.

## Tests
The cases `end_that_a_read_has_shown_goes_back` and `end_that_a_read_has_found_in_the_page_cache_goes_back`, and two stories in the simulator's `shown`. The simulator's judge had excused such reads, and no longer does.
