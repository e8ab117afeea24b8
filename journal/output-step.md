# The night's output step

## The problem
A task's output took 45 ms at p50, and the whole task is to take 54. `baton bench night` now times its calls. On a quiet machine with Linux 6.18 and RADOS, before the changes below:

| | p50, ms | p99, ms | Its floor as built |
|---|---|---|---|
| The step | 38 | 67 | About 60 FUSE requests of 0.1 ms each, 6 lookups, 6 witnessed changes, and the syncs |
| `fsync` | 12 | 24 | Two writes of the store in a row: the block, then the record |
| Create | 1.8 | 9 | A lookup (0.35) and a witnessed change (0.9) |
| Rename | 2.1 | 5 | The same |
| A line of the log | 0.26 | 3 | Two FUSE requests |

## What was built
- **A sync settles early answers beside its upload.** It did so after its flush. On a mount with several tasks, another task had often been answered early meanwhile, so the sync waited for a third write that it did not need.
- **The note of the log's end does not queue behind an older one.** There was one object, so a record that came while a note was under way waited for the rest of that and then for its own. Where the log has spare ends, the first spare takes it. That costs one more write, and only when somebody waits.

On the same machine the step went from 36.6 and 61 ms (397a3a09) to 35.8 and 56 (d7cc6d30), with `fsync` at 11 and 20. The task took 74 and 164. Those are single runs, so the gain is within their noise, and the two changes were not timed apart. The target is missed.

Reading the first showed a gap: a sync of a file did not wait for that file's buffered rename if the flush was still to be sent. It does now.

## What was not built
| Option | Gain | Why not |
|---|---|---|
| A staged flush beside the upload, made good by a witnessed message | One write of the store a sync, estimated at 4.5 ms of the 38 | One more request and two more writes a sync, for a shard that is already the limit. After the loss of all three servers, a successor must find out which staged blocks exist. That meets checkpoints, hedged and discarded blocks, damaged pages and expiry, and an error there loses synced data |
| The frame's bytes in the log | The same | Every byte would go through the shard's thread |
| Answer a lookup with "absent" when the caller's stack shows a create | 0.35 ms a create | It is a guess, and a wrong one is a wrong answer |
| A lookup that reserves the name | One round trip | Unlogged, a takeover forgets it. Logged, it saves one hop of three |
| No look at `/proc` for a write at the end of a file | Part of 0.26 ms a line | Nothing in a request shows that it is a whole call. Waiting for the inode's lock instead costs more than the look |
