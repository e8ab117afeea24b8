# P4524: a snapshot that release 0.3.0 had taken stayed for ever

**Found by** an independent test of mirrors. It lacked a file at the upgrade, and was mended one run later. It then never left the volume or the mirror.

**Cause.** Once the head had a marked snapshot, every unmarked one passed for a person's.

**Rule.** A snapshot that was the mirror's own stays so.

**Fix.** The swap that names the first marked snapshot notes the earlier ones, until they are deleted.

**Cost.** The head is of version 3 meanwhile, which is usually the last moments of one run.

**Test.** `p4524_` in `tools/mirror/src/plan.rs`.

**Other options.** Counting every unmarked name with the mirror's id as its own would delete a person's snapshot (L3313).
