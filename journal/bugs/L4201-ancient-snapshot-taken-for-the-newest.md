# L4201: `mirror --no-snapshot` took an ancient snapshot for the newest

**Found by** an independent test of the operator's tools. A first run had left its snapshot in the volume. Once the snapshot that was copied last had been deleted there, a run copied that old one again and expired the last good backup for it.

**Cause.** Without a base, each of its own snapshots that it did not keep counted as new, and expiry went by the order of copying.

**Rule.** The order of copying is not the order of age.

**Fix.** Expiry and `restore` go by age, as [the design](../whole-mirrors.md) says, and a snapshot of its own that a newer copy has overtaken is not copied again.

**Cost.** None.

**Test.** `testing/cases/play L4201`.
