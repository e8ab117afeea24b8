# L2: `sync` and `syncfs` missed stores into mappings

## How it showed
On Linux 7.3, `syncfs` returned 0, the mount was killed, and stores into thousands of pages were gone.

## Cause
Recent kernels no longer wait for a FUSE file system's write-backs before they send the request for a sync, and skip files while many are under way. The mount counted on the kernel, and synced only what it had been sent.

## Fix
On every kernel, a sync first has each file that may have stores written back, 64 at a time, and waits for that. No timer ends the wait. If the store refuses writes meanwhile, the sync fails with that refusal.

## Cost
A sync drops the cached pages of the files that are open for reading and writing. On Linux 6.1 and 6.12 the kernel's periodic write-back looks like a sync, and so does that too.

## Tests
The case `syncfs_misses_stores`.

## Attack
In `fill_the_store_and_make_room` a `syncfs` began to fail now and then, and this fix was a suspect. It is not the cause. A mount tries all kept writes again 125 ms after one is discarded,
and a server sees new room within about 100 ms. The test made room between the two, and had counted on doing so early enough. The step before that, which runs `baton losses`, now takes 60 to 90 ms where it took 20 to 40.
With a delay of 50 ms there, the old program failed in 3 rounds of 5. Servers saw the room as soon as before.

Three threads called `syncfs` at once over 400 mappings whose descriptors were closed, while two processes kept storing, and the mount was killed as soon as one had returned. No store was missing.
Nor was any with 12 mappings under Linux 6.1 and 6.12. With 400 those runs did not end in five minutes on a crowded machine. With 80, under 6.1, every call returned, in about ten seconds.

On Linux 7.3, `syncfs` saved a store in each of 4,000 files before their mount was killed.
