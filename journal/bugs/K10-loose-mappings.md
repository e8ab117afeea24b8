# K10. Before Linux 6.2, a store into a shared mapping can be lost

This is fixed. [No write goes through the page cache](../direct-writes.md) any more, and before Linux 6.6 no file can be mapped for writing. The rest of this entry is from before that.

## How it showed
A counter in a mapping went back under Linux 6.1, [on ext4 too](../mapped-pages.md#a-store-that-linux-61-loses). So a mount refuses such mappings there. An independent reading of our documents found the gap:
a handle with `O_DIRECT` can be mapped, and a page that another process has read enters that mapping with no request.

## Cause
Linux lets a thread store into a page while its write-back cleans it.

## Fix
That loss needs a write-back of the page, and every write-back reaches us. On a mount that refuses stores, one is still written, but counts as a lost write. So `msync` and `fsync` fail, and no sync vouches for such a page.

To give `O_DIRECT` a direct handle there would refuse the mapping itself, but also every call of a ring, which [stops fio](K11-writes-through-the-page-cache.md#direct-handles-tried).
To remove the option would leave those kernels no way to run [SQLite's WAL mode](L14-read-into-a-mapping.md#refusing-shared-writable-mappings-tried), for a loss that their local disks have too.

## Cost
A program that got such a mapping by luck now gets `EIO`.

## Tests
The case `o_direct_maps_a_page_that_another_has_read_and_is_not_told`. With the option, `a_counter_in_a_mapping_never_goes_back_while_the_rest_of_its_page_is_changed` can fail under Linux 6.1 on a loaded host.

## Holding the page
[A pipe that holds each page](L14-read-into-a-mapping.md#holding-the-dropped-page-tried) would also keep a store that Linux has lost. We did not try it under 6.1. By our reading it has the same flaws: the program has seen its counter go back before `msync` could mend it.
It cannot help [L204](L204-failed-write-takes-stores.md), where the fetch overwrites the very page that the pipe holds.
