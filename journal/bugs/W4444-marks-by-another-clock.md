# W4444. A mount in another time namespace misjudged whose losses it answers for

A review of the journal found it, under what [the marks](../marks.md) had left. It is fixed.

**How it showed.** A mount died with a write. Another then started elsewhere on the machine, in a time namespace whose clock was behind, and its `syncfs` succeeded.

**Cause.** A mount answers for the marks that are older than its start. Each mount dated both by its own `CLOCK_BOOTTIME`. The rule is that only times of one clock are compared.

**Fix.** Both are now taken back to the machine's clock, by the offset in `/proc/self/timens_offsets`. The format of a mark is the same. Leases keep the namespace's clock, which they share with the side processes and with the times in `/proc`.

**What is left.** A mount of release 0.3.0 in a time namespace still dates its marks by its own clock.

**Test.** `syncfs_of_a_next_mount_whose_clock_is_behind_misses_a_loss`.
