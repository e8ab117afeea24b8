# W4443. A file could be opened while its write was being lost

The test `a_lost_write_fails_every_sync_and_publication_until_its_file_is_rewritten_or_removed` found it, in 1 or 2 runs of 120. That test had then been made to sync first. It is fixed, and the test opens first again.

**Cause.** At an expiry, only the shard knows whether it has made a flush that was on its way. Until its answer the file was not suspect, so an `open` for reading succeeded, and a program that copies an empty file without a read saw nothing wrong.

**The rule.** No call takes a file for whole while the fate of one of its writes is unknown.

**Fix.** Such a file is suspect, and `File::check_readable` waits for that answer before it reviews. Opens, reads, fetches and copies all pass there.

**Cost.** Just after an expiry, those calls on such a file wait for its shard.

**Tests.** That test, and the story `a_file_is_suspect_while_a_flush_from_before_an_expiry_is_unanswered`, which decides the race.
