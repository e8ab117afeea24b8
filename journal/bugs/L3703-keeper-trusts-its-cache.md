# L3703: after a failed sync, a keeper took the page cache for its disk

A review of our reliances on Linux found it, and showed it on a thin device whose pool was full for a moment. The keeper ended, as it should. Its next life found the ring whole, and went on after a gap. A clean restart of the machine then found the ring damaged.

**The cause:** Linux marks pages clean after a failed write-back, keeps their contents, and reports the error once. So the next life's sync succeeded, and its read was answered from the cache.

**The rule:** what a keeper believes at its start comes from its disk.

**The fix:** it syncs the ring, drops it from the cache, and only then reads it. The failed batch is then a torn last one, for which nobody was answered. It drops the ring again afterwards, since reading ahead leaves large folios, which each sync would write whole.

`O_DIRECT` lost: the tmpfs of older kernels refuses it, so trials would need a second path. Pages that another process has mapped cannot be dropped, but nothing maps a ring.

**The cost:** each start reads the ring from the disk, which is 64 MiB by default.

`keepers/failing_disks.py` fails writes on a loop device, and failed before the fix.
