# L4525: after an adoption, a mirror with `--no-snapshot` was begun anew under its unmounted disk

**Found by** an independent test of mirrors. The usual line in cron exited with 0, and had made a new mirror.

**Cause.** The machine's note went by the file system's id, which an adoption changes.

**Rule.** Where a mirror has been, no other is begun.

**Fix.** The note goes by the volume's id and name and the URL, and has the time of the last run. One of another file system counts if the volume was there before that time, as the ctime of its top or any snapshot shows.

**Cost.** Each run syncs its note. An adopted volume that has lost all its snapshots and whose top has changed still passes for a new one.

**Test.** `testing/cases/play L4525`.

**Other options.** Nothing in a file system names the one that it was adopted from. Counting every note would refuse a freshly formatted file system that uses an old URL again, which 0.3.0 took.
