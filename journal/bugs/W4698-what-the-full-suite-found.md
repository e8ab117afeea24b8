# W4698, P4695, P4696 and P4697: what the full suite found in 0.4.0

W4698 is fixed. The others are open, and no fix has been tried. Each of their tests keeps its assertion, and is marked as its bug's.

**W4698.** In seed 82 of the campaign with keepers, a client wrote on a full store, saw its own size and mtime, and was killed before a sync. Another client then saw an older mtime. It looked like [U6](U6-shown-size-goes-back.md), but the judge was right not to excuse it: the reader had passed the writer after one read lease, long before it expired. A writer that was only paused would have done.
A program that uses the library has the shard log an `Op::Show` before it sees its kept writes. The store refused the log too, so the client skipped that request, and showed the writes all the same. The rule is that kept writes are shown only while others wait for them, and `can_have_others_wait` now asks just that.
The cost is that such a program's `stat`, and its read beyond the committed end, fail while the log is refused and for a read lease more, as they do below level 14. A mount still shows its kept writes, since it marks them before it buffers them. We considered having the shard remember a `Keeping` in memory, which a takeover would forget.
`kept_writes_are_not_shown_while_the_log_is_refused_too` rests on no seed, and failed before. The campaign no longer excuses seed 82.

**P4695.** Trap 22 allows two messages for each change of group, and counts 3,859 for 1,500. By reading, that is the price of W4108's fix, by which the library has mounts hear of a new owner before it returns. The second request could be left out when no mount caches the file.

**P4696.** Since H4343's fix, a new server joins only once most keepers have answered. In the test of half a copy they are stopped, so it waits and never says that the log is a copy. The test still demands that it serves nothing, and that the originals are unchanged.

**P4697.** H304's case of a tree under a snapshot failed in two full runs. `baton rm` stopped because no lease on the path had lasted until its change was made, on a full store and a machine with a load of 100 or more. We have not looked whether 0.3.0 does the same.

The same run found that the mount's `files` used `locks`, and that `serve` read `/proc`. The users' shares are now a module of their own, and `caller` does that reading.
