# H3005: after `keepers repair`, running mounts and servers ignored the roster

An independent test of keepers let the store go back past six orders, repaired it, and added a server. A running mount never found that server. Servers that had run through the repair ignored the next orders.

**The cause:** the roster's revision had gone back with the store, and everybody takes a roster only if its revision is higher than the one that they know.

**The rule:** a revision is never used twice, whatever becomes of the store.

**The fix:** each change of the roster raises the revision at least to the microseconds since 1970. So the first change after any restore outranks all that were lost. A repair also writes the roster anew, with a revision that is over an hour ahead, so it needs neither a further change nor a clock that is exact.
If a clock is far off, revisions still rise by one. Mounts then give up the lost roster, as [H3003](H3003-terms-that-a-restore-takes-back.md) says.

A fixed step of 2^32 in the repair lost: a store that goes back to the same image twice would get the same revision twice, and a restore without a repair would get none.

**The cost:** the `revision` in `status --json` is a large number, and no longer counts changes.

The last two cases in `keepers/taken_back.py` failed before the fix.
