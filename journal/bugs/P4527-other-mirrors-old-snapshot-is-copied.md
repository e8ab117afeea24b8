# P4527: an upgraded mirror copies the old snapshot of another, and release 0.3.0 then refuses it

**Found by** an independent test of mirrors. Release 0.3.0 had made two mirrors of a volume. One run without any trouble made the head of one version 3.

**Cause.** The other mirror's snapshot has no mark, so it is owed, and is copied late.

**Rule.** A mirror that has had no trouble stays at version 1 or 2.

**Fix.** None. Only its name tells that snapshot from a person's that 0.3.0 has passed over (L3313). A wrong guess would leave that out of the backup in silence, and this only gives a clear refusal after a rollback.

**Cost.** The head stays at version 3 until that snapshot expires. Deleting it from the volume before the first run avoids that.

**Test.** `p4527_` in `tools/mirror/src/plan.rs`, which is expected to fail.
