# L3. On Linux 6.1, a write overwrote bytes beyond its end

## How it showed
A `pwrite` of one page of zeros overwrote synced bytes of the next page, when a page of its buffer was reclaimed during the call.

## Cause
The kernel cuts a write wherever a page of its buffer goes missing. The mount took any short piece that ended a page for the first of its call, if the caller's buffer began with the same bytes,
and wrote the whole buffer there. With a repeating pattern the second piece matched too.

## Fix
The mount writes only the bytes that the kernel has sent, at the offset that it has sent. Only appends are still joined, and they overwrite nothing.

## Cost
Before Linux 6.6, another mount can read or write between the two pieces of a small `write` that crosses the end of a page, as it could with larger ones.

## Tests
The case `a_write_overwrites_bytes_beyond_its_end`, under Linux 6.1.

## Attack
On Linux 6.1, the cases in `testing/cases/stores-in-order` wrote whole pages of one repeated byte beside mappings that were being dropped. No byte of the next page changed.

An append that Linux cut short did write beyond its end: that is [W31](W31-append-beyond-its-count.md).
