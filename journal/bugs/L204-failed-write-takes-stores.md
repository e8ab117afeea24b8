# L204. A write that failed discarded stores into a mapping

[No write goes through the page cache](../direct-writes.md) any more, which ends all of this. The rest of this entry is from before that.

This is fixed. It came with [the fix of L201](../ring-positions.md), and needed its handles, or `-o loose_mappings` before Linux 6.6.
[The check](../check-of-the-rules.md#l204-a-failed-write-takes-stores-with-it) has the steps, which lost 19 times of 19, also under the real Linux 6.18 with default options.

## Cause
Linux copies a cached write into its pages before it sends it. If a page was dirty, the stores in those bytes were gone before the mount heard of the write. When the write then failed, the mount put the file's old bytes back.

## Fix
The mount now hears of the write before the copy, and refuses it then or not at all. [Writes through the page cache](../cached-writes.md) has the options and what is left.

## Tests
The cases `failed_write_discards_stores`, and `failed_write_discards_stores_into_a_loose_mapping` under Linux 6.1.

## The killed writer
We had called one part impossible: if a writer is killed between its copy and our reading of its request, Linux marks its dirty pages as unread, and the next fetch replaces their stores. We had never seen it, either.

It repeats under Linux 6.18 with default options. The writer is held at a fault of its buffer, the mount is paused, and the writer is killed once its request is queued. `sendfile` then fetched the page, and `fsync` succeeded without the store.
On 7.3 the same steps lose nothing, which made our first two cases pass on the old code.

The proof had overlooked that the fetch is ours to refuse, and that `cachestat` shows whether its page is dirty. Such a fetch now fails, and the page is written back. No store is lost. One read gets `EIO`, or one fault `SIGBUS`,
and the killed write's bytes are in the file, as they already were when its own `close` wrote the page back.

That costs an `open` and a `cachestat` for each fetch of a single page, in a file that is open for reading and writing and has been written through the page cache.
Before Linux 6.5 there is no such call, so with `-o loose_mappings` the loss remains there. So it does in a sandbox that forbids the call.

The case is `writer_that_is_killed_before_its_request_is_read_takes_stores_along`.
