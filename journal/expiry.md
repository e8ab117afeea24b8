# What an expired client may still do

## The problem
Promise 4 says that a client which has lost its lease changes nothing more. We had built that for flushes alone: a flush names its
hold, and the shard refuses it once the hold has ended. Four cases through real mounts showed what that leaves out. In each, one mount
held a lock and was frozen, a second took the lock and synced new contents, and the first then destroyed them: with an `ftruncate`
made after it woke, with one made while it slept, with a dirty mapped page, and with a descriptor that had never been written.

Reading for more of the kind gave a longer list. Renames, unlinks and `O_TRUNC` name no hold either. A request can wait in a socket
for as long as a partition lasts, or at a shard behind a dead writer, or in a transaction whose votes are slow. The lock is often at
another shard than the file. A system call can be stuck in its lookup, and send its change only after the mount has woken and learned
the truth. And an eviction ends holds with no time passing at all.

## The options
None of the losers was built. Each fails on a case that can be stated, so there was nothing to measure.

| Option | Why not |
|---|---|
| Give `SetAttr` its file's token | An idle descriptor has no hold, and neither has a rename. The lock is on another file |
| The client sends nothing while it is in doubt | It cannot call back what it has sent. It also deadlocks: the answer to a flush is sometimes the only way to learn whether the hold stands |
| Shards drop the links of silent sessions | A client that is cut off from its lock's shard is not silent at the file's. A shard that was itself frozen finds a full socket and no silence |
| A shard that ends a hold first tells all the others | One shard's outage would then stop every expiry, and each of 4,000 clients would cost 24 log records |
| **Each change has a deadline, in the shard's own clock** | Chosen |

## What we do
**One lease.** A hold that carries a lock, unsynced writes or a writer is a *claim*. The client is sure of itself until a write lease after its oldest
claim was last confirmed (`write_lease.rs`). No shard can have ended a claim before then.

**Deadlines.** A shard's greeting gives its clock. From that and the bound on drift, the client works out a reading which the shard's clock
cannot reach later than its own reaches the end of its certainty, and sends it as `ToShard::Deadline`. The shard compares that with its clock at the moment
when it would make the change, and again at each vote of a transaction. So it does not matter where a request has waited. A late
change is answered `Overdue`, which is not logged, and the client sends it again. An outage therefore fails nothing.

The deadline belongs to the link and not to the request, so that a later one also serves the requests that are already waiting. A link carries one
every eighth of a write lease at most while all is well, and only ahead of a change. It is never more than half a lease away, which
also covers a claim that is granted while the change waits. The price is one extra round trip on a link that is old enough for
the allowance for drift to have eaten that half: by arithmetic, one in about eight minutes.

**Generations.** When any claim turns out to have ended, the client begins a new generation. Handles and calls carry the one in which they began. What has not left fails
at once. What has left cannot simply fail, because it may have been made in time and only its answer lost. So it is sent again behind a deadline that
declares it void, and the shard gives the recorded outcome or logs a refusal. A call's generation travels in a task-local value, so that
a step which somebody adds to a call later is checked without their knowing.

**Eviction.** Every shard logs the time of the operator's order, closes the link, and repeats that time in each later greeting. The client expires once for each time that is
new to it, before it sends anything by that link.

**The kernel** (this paragraph and the next two have been [overtaken](old-nodes.md)). Requests have no time, so they count as old until the queue has been seen empty after the expiry. A lookup that
ends in doubt waits, and fails if the client has expired and `/proc` does not show a harmless system call. `fchmod` and its kin
carry no handle, and write-back carries the handle that was mapped last, so both are refused while any old descriptor of the file is open.

**Calls that have sent nothing yet** (`old_calls.rs`). We first listed as a limit that a call which waits on a kernel lock through the expiry counts as new. In an attack, five of nine renames and truncates
of a frozen mount overwrote its successor's files that way. FUSE says nothing of such a call, but `/proc` does: before it fails anything, the mount notes each thread in an uninterruptible sleep, with its system call's number and
arguments. A request from the same thread in the same call is old. A lookup no longer fails, but notes its thread likewise, since `fuse_dentry_revalidate` can take a failure for a stale name and ask again. We could not provoke that on Linux 7.3.

**A queue that is never empty.** With 48 processes opening a file, the mount refused every change until they stopped. It now also opens its own root, and that request marks the end of the old ones.

## What it costs elsewhere
- While one claim is in doubt, all of the mount's changes wait, even at healthy shards. That takes 10 to 15 s without an answer, against 4 s for a takeover.
- A transaction whose client has not yet followed a move or a takeover is aborted and tried again.

## Wrong guesses
- We first meant to hold changes back in the client as well. Sending them with a deadline that has passed turned out simpler, and made each a probe of its own hold.
- A request that reached an importer ahead of its file did not renew the hold, though its answer told the client that it had. That was harmless until deadlines relied on it.
- A lock counted as a claim only once it was granted. A grant that is read after a long freeze has already run out, so it now counts from when it is asked for.
- An old descriptor that was open for writing at first failed its reads too. A store into an old mapping then died of `SIGBUS`, as the kernel could not fetch the page. Only the descriptors of files that were being written or locked fail reads now.
- The new checker caught a truncate landing after its client's expiry. The simulator had replayed an old request onto a new link, ahead of that link's first deadline, which an ordered link cannot do. We first stopped the simulator from doing that.
  But the weakness was real: a link with no deadline had no limit, for the sake of hand-written clients. Now its changes are overdue, those clients send `Deadline::UNLIMITED`, and the simulator replays freely again.
- Our first tests through real mounts hung, and not in the file system: a child process inherited another test's descriptor on a frozen mount, and its `execve` stopped the whole test process.

## How we know
`testing/sim/tests/stories/expiry.rs` switches each defence off in turn and requires the failure to be noticed. In the random runs a client now works under a lock, is frozen, cut off
or has its requests held for longer than a write lease, and carries on with its old handles. The checker takes another client's grant of that
lock as proof of the expiry, and checks the history again as if the old client's calls had ended there.

## The rules in release 0.2.0
So a client treats all of its locks and grants as one lease, which is sure to last until *W* after the oldest of their confirmed renewals was sent. Ahead of its changes it sends a `Deadline` in the
receiving shard's own clock, which is never later than that, nor more than *W*/2 away. The shard checks the deadline when it is about to make the change. If the deadline has passed, or the link has carried none, it answers `Overdue`, and the client
sends the change again once it is sure of its lease. Taking a hold and giving something up need no deadline.

Small writes travel inside their flushes, and on a thin link those can take longer than *W*. So renewals go first once more requests wait than the window takes. While changes of 1 KiB or more keep coming from a client
that has not had the answer to one of a read lease before, or renewals that it first sent over a second ago, whatever it says renews all of its holds at that shard.
It also renews a hold that the client cannot name yet, because the answer that grants it is waiting for the store.

A wrong hint can send a renewal to a shard that is away. So a client with a hold that is unconfirmed for *W*/2 gets in touch with every shard that it has used, and the owner says `Owns`.

A lock must not pass on before its holder's last deadline, however its hold ends:

- A successor counts the holds' leases from the end of its grace, since a deposed owner may confirm renewals until then. That is no sign of life from a writer, here or wherever its hold moves.
- An evicted hold loses its grant at once and cannot be renewed, but keeps its locks until *W* after its last renewal, or until its client releases it.
- A client that has expired releases a hold that had locks only once all of its older changes have been answered, or their deadlines have passed.
- An operator's eviction has three steps, each taken at every shard before the next. `Survey` finds the session's newest hold with locks. `Order` evicts it and breaks its links, so that no shard
  makes its older changes. `FreeLocks` then ends the locks of the holds up to the one that was found. A newer hold may be from after the client had heard of the order.

A change whose caller has been killed is sent again as withdrawn. A shard that has it waiting then refuses it, and aborts its transaction. Until that answer or the change's deadline, the client gives up no lock. It waits no longer once the only shard that has had the change has dropped it, since the store refuses its log.
