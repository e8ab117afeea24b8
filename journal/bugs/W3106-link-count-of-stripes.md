# W3106 and H3105: `stat` of a striped directory shows a link count that it never had, or never returns

**Found by** an independent test of striped directories.

**How it showed.** A directory that always had one or two subdirectories showed 2 or 5 links. And a limited mount's `stat` lasted for as long as another mount renamed subdirectories, which was 39 s.

**Cause.** A `stat` added up counts that it had read at different moments. It noticed only transactions on all stripes, and for those it read again without a bound.

**Rule.** Stripes count together only as of one moment, and the search for one is bounded.

**Fix.** There are two ways to find such a moment.

- Two rounds of answers agree. A stripe now counts each change of its link count, so a count that went up and down again is noticed, while files may come and go. What the client has cached serves as the first round, so a directory of frames usually costs one round, as before.
- One answer has them all. A shard that has all the stripes tells them with the directory. That is the case until a crowd has them dealt out.

After six rounds the directory shows a link count of 1, which programs take for "not counted", as on btrfs. Its mode and owner are then its own inode's, and its times are merged from the last round.

| Option | Verdict |
|---|---|
| Always a count of 1 | It is true, but a quiet directory would lose an answer that it has |
| Two rounds that agree on all changes | They never do while frames arrive |
| Hold changes back for the `stat` | It would give an exact count on several shards too. It takes a new message, and lets a slow reader hold up writers. Built later, as below |

**The second fix.** We had expected one answer to settle the first case, since a single mount makes all of its changes. But the balancer dealt the stripes out to three servers within seconds. From then on, about half of a limited mount's looks showed 1.

So after two rounds that disagree, a client sends each stripe an `Op::Pause`. Its shard then holds back each later `mkdir`, `rmdir` and rename of a subdirectory there, until all who asked have ended the pause, or for a quarter of a read lease. Files come and go as before. Nothing rests on the pause: the count still comes from two rounds that agree, so a move or a takeover need not carry it. A change that arrived before a pause passes it, so no change waits for two.

| Option | Why not |
|---|---|
| A transaction in which each stripe notes its count | A `stat` would be a logged change, need the right to write, and raise the ctime |
| A history of each stripe's counts | No clock says which of them held at one moment |
| Put off the answer to a revocation | A busy stripe grants no capability, and the client's other revocations would wait too |

The count is still 1 for a reader that cannot make two rounds within the pause, such as one that is limited to 10 requests a second, beside a server of 0.3.0, and under a stream of `chmod`s or of renames into the directory.

**Cost.** A client's first `stat` of a busy directory takes one more request, and a second round if its stripes are on several shards. A `mkdir` or `rmdir` raises a striped directory's ctime by one more nanosecond than its mtime. A server of release 0.3.0 does not count those changes, so beside one a wrong count is rarer, but still possible.

**Tests.** The cases in `names/stripe_counts.py`, of which that on several servers showed 1 before the second fix. The story `subdirectories_that_keep_changing_are_counted_rightly` no longer allows 1, and the one after it bounds the pause.

## What an independent test of the pause found
With three programs of one mount that `stat` the directory at once, 199 of 5,150 answers had a count of 1, and with eight 383 of 2,838. One program got none in 5,602. Before the pause, three got 449 of 2,447.
By reading, `Pauses` keeps a set of sessions, so the first `stat` to finish ends the pause of the others. That is not mended, and has no case yet.
