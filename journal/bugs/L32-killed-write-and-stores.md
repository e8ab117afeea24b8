# L32. Before Linux 6.6, a killed write took stores with it

This is what was left of [K11](K11-writes-through-the-page-cache.md).

## How it showed
A `write` had been committed, and was waiting for a frozen mount to catch up. Its process was killed. Another process then stored into that page, `msync` returned 0, and the store was gone.

## Cause
After a write through the page cache has failed, Linux fetches its pages again at the next fault, over whatever has been stored into them. So the mount drops them before it answers with an error.
It did that only if the write itself had failed. A killed caller is let go with an error whatever has become of its write, and a write can also fail while it waits for other mounts.

## Fix
The pages are dropped before those answers too.

## Cost
Such a process ends only once the stores in its write's pages have been handed over, as its `close` would wait for anyway.

## Tests
The case `killed_write_takes_a_later_store_with_it`, under Linux 6.1. The other failure has none.
