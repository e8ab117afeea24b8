# U34: a page that the store denied ended `fsck` with no report

**Found by** a review of the journal.

**How it showed.** `fsck` said only that the other end did not answer, left the damage elsewhere unnamed, and exited with 1, as it does for damage.

**Cause.** The first job that failed ended the check. And there were two verdicts for three states: a quarantine or a kept write counted as damage, and unchecked usage as sound.

**Fix.** `fsck` exits with 0 if all that it set out to check is sound, with 1 if it has proven damage, and otherwise with 3, "could not check". The report lists the latter apart, as `unchecked`.
- The walk goes on without a directory that cannot be read. It then judges no links and no usage, since the missing names would look like damage. `--resume` takes up just those directories.
- Of a shard's refusals only `Corrupt` is damage. What a client has told `status` proves nothing, nor does a server's earlier complaint by itself.

**What it costs.** A script that compares the exit status with 1 must also expect 3.

**What remains.** A link count or a volume's usage that changes during every pass cannot be judged, and is not listed: no busy file system would ever be called sound.

**Tests.** `store_will_not_show_one_page` and `failure_to_check_is_no_damage`.
