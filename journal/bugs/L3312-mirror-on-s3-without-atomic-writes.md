# L3312: `mirror` took an S3 server that `format` refuses

**Found by** an independent test of backups. Two runs met on a server that checks a condition and then writes. Both succeeded, and the head named deleted objects.

**Cause.** Only `format` raced writers against the store.

**Rule.** Whoever relies on a swap has first seen the store make it atomically.

**Fix.** Each process of `baton mirror` runs the probe of `format` on a bucket, before it writes anything else.

**Cost.** About a thousand small requests when the process starts. A mirror that is on such a server already is refused until it is moved, but can still be restored.

**Test.** `testing/cases/play L3312`.

**Other options.** Probing only a new mirror misses those that exist, and a bucket that has moved. Pools are not probed: their swaps are atomic, and the probe refuses erasure coding for the sake of logs, which a mirror has none of.
