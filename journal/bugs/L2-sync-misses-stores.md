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
