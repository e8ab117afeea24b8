# Reading while the store refuses the log

## The problem
With the reserve gone, or the store read-only, the independent check found whole subtrees unreadable for as long as that lasted: 936 failed reads in one run and 267 in its short run, of files that nobody had written.

We first blamed moves, since a region whose export or import is not stored had no shard to serve it. That was true, but it was the smaller part. In the short run the library read every file, and only the mounts failed.
A mount asks for the attributes of each directory on a path. One `mkdir` that a shard had accepted in the first two seconds, and could not store, made those attributes unshowable, and so closed everything below.

## The options
| While the log is refused | Why not |
|---|---|
| Show the shard's own state | A crash would take back what readers had seen |
| Undo the unstored edits for good | A refused append may have been stored, or may be by its next try |
| Keep a second copy of the state that follows the store | Every change would be applied twice, and all dirty keys held twice, for the sake of a rare fault |
| Replay the log into a second copy when it is needed | That takes as long as a takeover, and lacks the early answers |
| Let the importer serve a bundle, and do nothing else | It leaves the directories closed |
| **Keep what each unstored edit has replaced, and work the stored state out when it is needed** | Each changed key costs one more lookup and a place in a queue |

Moves then need two rules and no new message: an unstored export is taken back, and an import is not. [protocol.md](../docs/protocol.md#while-the-store-refuses-the-log) has the argument.
An answer that depends on no unstored edit is given as before, and may be cached. The others are not cached, and each costs a read of the claim, which those that wait together share.

The claim's lease is not enough for them. It keeps a successor from *changing* anything, but the successor answers reads at once, and may have found a record that its predecessor believes refused.
`StoredReadsConfirmTheClaim` shows a directory going back without that read.

## Paying for a refusal once
Calls took up to 4.7 s to fail, against a bound of 4 s, because their steps each waited.

| Wait | Now |
|---|---|
| Every read waited a quarter of a read lease before it was dropped, in case a writer answered | It waits only for a writer, or for a bundle |
| A call waited for the next repeat of its file's stranded request, up to 0.6 s | That request is sent at once |
| Each upload took a read lease to believe a refusal | The client's uploads share what they have found out |
| An `open` waited half a read lease for a hold that could not be logged | It waits for the shard's word |

The first refusal still took a read lease to confirm, since keys may be being replaced. The slowest refused step in four later runs of the check took 2.5, 2.6, 3.2 and 4.03 s. The last began 1.1 s before the store was full.
A call may rightly have waited a read lease for something else, so that left no margin. A refusal is now believed after half a read lease, and the shard then stops serving at once, so that reads need not wait for its lease to end.

## What the simulator found
Its checker now fails a read that the store refuses although no change of what it reads was under way. That found a shard which had begun to resign just before the refusal. It had capped its leases, could not log its leaving, and served nobody.
A resignation now waits for the store.

A listing also failed because it carried, unasked, the inode of a file with an unstored truncate. Answers from the stored state carry only what was asked for.

Changes in a region whose export was stuck all ended as "outcome unknown", 145 of them in one run, until the checker of names could no longer search their orders. The exporter has the region's completion records in its outbox, so it now refuses them for good.

On real mounts, the one without a loop device still failed. It declines early answers, and the last of those are never stored. It cannot be shown an older state than others have seen, so we let its reads be early while the log is refused.
But `sync` does not reach it, and so vouched for changes that were not stored. Now a read of its fails if the very key that it needs was changed early.
A directory's times do not count, since one `mkdir` would close every path again. Showing the stored times instead would tell `make` or `git` that nothing had changed.

The independent check then saw a write that had failed land on top of a later `ftruncate` that had succeeded. A mount that cannot see its caller answers a truncate to the present size without making it,
and it had read that size from the stored state. It now waits for the log first, which costs such a truncate one round trip.

## Waiting for another shard
Only the shard whose appends were refused knew of it, so whatever waited for it by way of another shard waited without limit.

**Transactions.** We considered a refusing vote that is not logged. But a participant may equally wait for a refused coordinator's verdict, and a third transaction for that participant.
So the refused shard tells all others sixteen times in a read lease, and each fails what it has that needs an id there. A transaction without a verdict is aborted, which uncovers its names.

One that has its verdict hides its names until it ends, since the other shard may have shown its half. It also hid the file's inode, though it changes only the link count and ctime. Now only `stat` fails, and the bytes can be read.

**Takeovers.** A server that was refused the claim did drop requests, and the simulator, whose clients dial any server that runs the shard, showed no wait. Real clients dial the server that the claim names, which was dead.
To raise the term for the candidate would leave a hint that nothing corrects if the candidate dies. So it is named apart, as a claimant, and each survey replaces the last.
