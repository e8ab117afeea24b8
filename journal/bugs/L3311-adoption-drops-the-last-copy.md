# L3311: the first run after an adoption dropped work that only the mirror had

**Found by** an independent test of backups. The store was restored from an older copy. `mirror --adopted` then expired the snapshots with all newer work.

**Cause.** A snapshot that the adopted volume had never had was taken for one that somebody had deleted.

**Rule.** Nothing drops the last copy.

**Fix.** The swap that takes the new source also holds every snapshot that it lacks, until `--release`. The same happens when a source with the same id uses its eras again, as after its store was put back. Expiry also spares all that is older than any kept snapshot which lacks a file, and not only than the newest.

**Cost.** Held snapshots take room until they are released, and the head is of version 3 meanwhile.

**Test.** `testing/cases/play L3311`. `l3311_` in `tools/mirror/src/plan.rs`.

**Other options.** Refusing to go on until the operator has restored leaves the new work without a backup, and cannot tell when the restore is done.
