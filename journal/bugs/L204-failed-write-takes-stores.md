# L204. A write that fails discards stores into a mapping

This is open, and has no case yet. It came with [the fix of L201](../ring-positions.md), and needs its handles: Linux 6.13 and later until io_uring was mended, or `-o ring_pages`.
[The check](../check-of-the-rules.md#l204-a-failed-write-takes-stores-with-it) has the steps, which lost 19 times of 19, also under the real Linux 6.18 with default options.

## Cause
By our reading, Linux copies a cached write into its pages before it sends it. If a page is dirty, the stores in those bytes are gone before the mount hears of the write. When the write then fails, the mount puts the file's old bytes back, and nothing knows that there were stores.
`-o loose_mappings` before Linux 6.6 goes the same way, so we expect it there too, also at `e4e4725c`. We have not run that.

## What could end it
None of these has been tried.

- Never refuse such a write: keep it, as the mount keeps the stores themselves. They are then replaced by a write that succeeded, which is lawful. An expiry reports its loss anyway, but a killed caller's write must be kept too.
- Report a loss for the bytes of a failed write in any page that may have been dirty. That ends only the silence, and raises false alarms.
- Give a descriptor that can be mapped for writing a direct handle again, and refuse rings on it. That ends K11 for it too, and costs rings their `O_RDWR` descriptors.
