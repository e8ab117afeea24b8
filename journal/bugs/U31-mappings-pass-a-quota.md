# U31: stores into a mapping pass a quota (open)

**Found by** a reading of the manual's limits.

**How it shows.** A program makes a sparse file, maps it and fills it. The volume grows past its quota, and `msync` succeeds.

**Cause.** A write-back is never refused for a quota, since that would lose stores which the program believes made.

**Why it is open.** An earlier attempt checked the quota at page faults. That hung `mlock`, so it was not kept. Nothing has been tried for modified clients, or for new or cut-off shards.

**Test.** `stores_into_a_mapping_pass_a_quota`, which is expected to fail.
