# U11: a snapshot lacked a slow writer's closed files

**Found by** a comparison of the manual's promises with each other.

**How it showed.** If a live writer's upload took over half a write lease, the snapshot was taken without its files, and the command succeeded.

**Cause.** A timer ended each round of flushes.

**Fix.** The timer is gone. A snapshot waits for a writer as a reader does, and fails at the request's own deadline. A writer that expires meanwhile is counted in `unflushed`, by the record of its loss.

**What it costs.** A dead mount with shown writes delays a snapshot by up to a write lease in place of half of one. A writer that always takes longer makes a schedule fail, which `status` shows.

**What remains.** As the manual says, a silent writer that readers do not wait for, or one whose writes the store refuses, is only counted.

**Tests.** The stories `u11_a_snapshot_has_the_writes_of_a_slow_writer_or_fails` and `a_snapshot_counts_the_files_of_a_mount_that_expires_while_it_waits`.
