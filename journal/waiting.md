# Waiting without holding

## The queue for locks
Every unlock told every waiter, all of them asked, and each refusal was logged.

| Option | Verdict |
|---|---|
| Park `Op::Lock` at the shard | A client has one change in flight for each file, so a waiter would block its own mount's unlock. A signal would have to cancel a logged change |
| Log the queue, and grant on unlock | The order would survive a takeover, but a dead waiter would hold the lock for a write lease |
| Ask for the lock first, and queue after a refusal | The last holder comes straight back and overtakes the queue |
| **An unlogged queue that only says whose turn it is** | Chosen |

The first three were weighed on paper only. A waiter asks for a place (`Op::QueueForLock`), is told when its turn comes, and then sends the same
`Op::Lock` as before. So the queue cannot make a lock wrong, and losing it costs only the order. The price is one more round trip, which needs
no append, for each lock that may wait. A waiter never stands behind another that is itself blocked, or a holder could not upgrade its own lock.

Locks a second, with processes on two mounts that `flock` and unlock one file for 3 s. One run each, with the store in memory and a load of 110 on
32 cores, so the figures are rough. The second row is a debug build.

| Processes | 1 | 4 | 32 | 128 | Fewest and most locks of one of the 32 |
|---|---|---|---|---|---|
| Before (`cb817b4`) | 1,891 | 1,179 | 200 | 93 | 8 and 33 |
| With the queue (`40d7c5e`) | 1,189 | 1,359 | 1,617 | 1,326 | 151 and 152 |

The simulator counts exactly, and charges nothing for CPU. With 32 waiters it logged 33 requests for each lock before, and 2 now. A caller that is
alone took 541 locks in 2 s before and 497 now: the extra round trip costs it 8% there.

## A recall inside a transaction
A rename across shards prepared its first parts, and then waited 20 s for a dead mount's delegation of the last. Its intents hid the file
and its name from everybody for that long. Links, unlinks, `rmdir` and exchanges did the same.

Preparing the directories first would break the order of ids that rules out deadlock. A round of recalls before every transaction would cost
each of them a round trip. So a part that meets a delegation starts the recall and refuses with `Error::Delegated`. The client waits with
`Op::AwaitRecall`, which holds nothing, and makes the change again.

## Very deep trees
A rename of a directory names each step from both of its parents up to their common ancestor. The shard cut that list at 4,096 and answered
that the rename had raced, so the client tried for ever. The client's own search for the ancestor was cubic in the depth.

The steps from the new parent up to the root rule out a cycle as well, so a directory can now leave a tree of any depth. A rename that needs
more than 4,096 steps either way fails with `ENAMETOOLONG`.

The test for that found one more cost. A rename into a depth of 4,000 across two shards took 23.9 s in the simulator. We suspected the climb.
In fact a vote that overtook the one before it left the coordinator waiting for its resend timer, in most rounds of nine parts. With that mended,
and 65 parts to a round, it takes 0.15 s.
