# W220: a file read as empty after an append and its fsync

## What was seen
At 167a1d19 on Linux 7.3, in the round `directory-defaults-1` of `scripts/check-promises DIR 137`, whose own seed is 13791. Seven rounds ran at once, and the machine's load was about 500.

The trial `LongAppend` creates a file, closes it, opens it with `O_APPEND`, appends 3 MiB by io_uring or libaio, syncs, and reads it back through the same descriptor. All of those succeeded, and the read gave no bytes.
Its steps took 114, 71, 232 and 92 ms, the last with the `unlink`. A second read gave no error either, but the trial does not record what it gave. The file was then removed.

`server-1` had been mute for 5.6 s, and directories were moving about three times a second. The mount had started 12 s earlier, after a power cut, and logged nothing.

## Cause
A writer keeps its copy of the inode while a flush is under way, and the reply brings the new one. Two places judged that reply. `Session::learn` let the copy stand because the reply had a grant, and `Cache::learn` then passed that grant over. The batch was dropped, and the old size of 0 stayed in the cache.

The grant was passed over by the rule that none is taken from a request that crosses the giving back of its directory. The client kept one time for all directories that it had given back, and forgot them only once no older request was unanswered. So it took three things:

1. The file's directory was guessed, and given back unused.
2. A request from before then was still unanswered. In the history, calls of that mount had been waiting for 10.9 s, presumably for the holds of the mounts that died in the power cut.
3. Some other guess was given back while the flush was under way.

The shard had the bytes. But a further append on that mount would have been buffered at the old size, and **would have overwritten them.** The mount logs no messages, so the history fits this cause and cannot prove it.

## Fix
Each directory has its own time, and the copy stands after a flush only if the cache takes the reply's inode. Either is enough.

## Test
`guesses::a_flush_that_crosses_the_giving_back_of_another_directory_leaves_no_old_size_behind`, among the client core's stories. Without the fix the size is 0.

## Wrong guesses
We suspected the moves, the mute server, io_uring and the kernel's size. The trial's directory had not moved for seconds, and its handle passes the page cache by. 30,788 such appends by libaio under moves were all right, since no request of theirs waited for long.
