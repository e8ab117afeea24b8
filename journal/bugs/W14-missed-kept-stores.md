# W14. A read missed kept stores

## How it showed
A file's writer had died, and another mount had to keep a mapping's stores because the store was full. After `munmap` had returned and there was room again, a third mount read the old bytes.

## Cause
The stores were kept without the right to buffer, and waited for the dead writer's. The shard gave up asking their mount, and answered the read. A move or a takeover forgot such a mount too.

## Fix
That of [L1](L1-old-stores.md). No page can be stored into before its mount has the right, which is logged, so kept stores are kept writes like any others.

## Cost
The first touch of the mapping waits until the dead writer has expired.

## Tests
The case `readers_miss_kept_stores`, and the story `a_reader_neither_misses_nor_waits_for_kept_stores_beside_a_dead_writer`, which now checks what is read.

## Attack
Three mounts stored, loaded and truncated while the store filled and emptied, in `changes_keep_their_order_through_a_full_store`. No load or read missed a store.
