# L4342: after an adoption, `keepers add` wiped the rings of any other file system

An independent test of keepers left it as a lead, from reading. Both ways repeated. Keepers of an unrelated file system that were given an adopted copy's credentials forgot all that they had. And `baton up` on a drill's adopted copy, in the usual directory and under the usual URL, wiped the original's rings unasked. An original that had crashed would have lost its last changes.

**The cause:** the first keepers of an adopted store were founded whatever their disks held. That was meant for a backup that is restored twice, whose second adoption knows nothing of the first.

**The rule:** a ring is wiped only for the file system that has replaced its own, and only on an operator's order.

**The fix:** `keepers add` wipes only the disks of an ancestor, as the superblock or the data store's owner lists them. Any other keeper needs an empty directory. `baton up` wipes nothing: it moves the rings to `DIR/keepers.before-ID`, as it does for a new file system.
It does not bring them back by itself. Keepers that belong to the successor are what keeps a store from before the adoption from being served by mistake.

**The cost:** when a whole store is restored twice, the keepers need empty directories the second time. Each adoption under `baton up` leaves 48 MiB behind.

The first two cases in `keepers/drills.py` failed before the fix.
