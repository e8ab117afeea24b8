# The handoff

## The problem
When a subtree moves, thousands of clients hold capabilities in it and some are in mid-flush. CephFS freezes the subtree
and waits for every one of them, which takes 0.5 to 3 s, and most of its bugs here are one dropped message on which all
progress depends.

## The decision
The exporter's log record is the commit point, and the move then only rolls forward (`cores/shard/src/migration`).
It waits for no client. Three things make that safe.

**No work is ever half done.** A request is tried against a draft; if anything is in the way the draft is thrown away
and the request waits, to be tried again from the top. So there is nothing to drain or freeze: the export step just
wakes everything, and what is no longer ours is redirected. The importer parks early arrivals, since it accepted the offer.

**Nothing depends on one message.** Clients resend on their own timers, the exporter resends the bundle, and a shard
retries all waiting work every eighth of a second whether or not something woke it.

**Capabilities move, and the two streams need no order between them.** The exporter's notice puts a client's cache
*in transit*, usable until the lease that it already holds ends. The importer's notice adopts what is in transit under
that very move.

## Options weighed for the capabilities, on paper
1. *Do not move them: tell every client to drop the subtree.* Simplest, but each move would empty 2,000 caches and their
   kernels', which is the figure that matters most. The importer would still need the holders, or wait a lease.
2. *The starting design's nine rules*, where a client remembers revocations of what it does not hold yet, and each
   notice names each grant. Correct, but it is state per capability on the client.
3. *Chosen.* The exporter's notice leaves with the bundle, so it nearly always arrives first, and then every grant of the
   exporter has arrived too. In the rare other order the client drops the region and distrusts the replies that are on
   their way. One comparison replaces the remembered revocations and the named grants.

After a takeover the client drops what that link sponsored rather than revalidating it by version. Blocks are immutable
and stay cached, and one request brings back a whole quiet directory.

## Wrong guesses
- The first form of the rule for a client's own changes refused grants only while the change was in flight. The
  exhaustive model found a grant that arrives later still, from the old owner, after the new one has answered the resent
  change. See [model.md](model.md).

## What a review found
Somebody who had written none of it read the handoff against the list of other systems' bugs. Each finding began as a failing test.

**Completion records had no bound, and the test for that could not fail.** It pinned a client's watermark and watched the size of
the bundle, but the size that a move reported counted only dirty pages. With the records counted, three rounds gave bundles of 0.77,
1.54 and 2.30 MB. An honest client can do the same: one change that waits at a dead shard holds its watermark back at all the others.

| Option | Why not, or why |
|---|---|
| Evict the session, as CephFS does | The honest client loses its writes for another shard's fault |
| Drop the oldest records and refuse whatever is older | What gets refused is the very change that was waiting |
| Stop the client until the old change is answered | One dead shard stops all its work, and its flushes, which others wait for |
| *Chosen:* a watermark with exceptions | A client that is 1,024 requests ahead sends "all answered but these". Otherwise nothing extra is sent or logged |

Only a client that does not do so is refused, at 8,192 records.

**A stray order could hide a file for ever.** A participant knows a repeated `Prepare` by its completion record, which goes an hour
after the session's last change. Letters that outran a move were kept until the next import, however far off, and a paused server
can hold one as long. The late order won an intent that no coordinator would end. Now such letters are dropped within a quarter of
a second, and a coordinator answers a vote for a transaction that it does not have with `Abort`. A participant repeats its vote
for as long as it has the intent, in case that answer is lost.

**A read just after a move could miss a buffered write.** Readers wait for a buffering writer until it has been silent for a read
lease. If its link had just broken, the importer filed when it was last heard under the broken link alone, and took it for silent
while it was dialling again. That time now belongs to the session. A resignation had the same gap: it passed on
only when each hold was last renewed, which is up to five seconds earlier.

**A slow store could cost a healthy client its writes.** If the log works but pages cannot be written, flushes wait while the
shard's clock runs. A client with 600 dirty files filled its link's 128 places with them, had none left to renew the other files'
holds, and lost those. Keeping places for renewals would not do, since a renewal can wait for a page too. So while a link is
half full of waiting requests, any word from its client renews all its holds. The same stall reaped an unlinked file that
the client had open and could not pin; time in which changes wait, or a link is jammed, no longer counts
towards that. Random runs had found neither: their
stores failed as a whole or one write at a time, and their clients keep few files open.

## Left out
The importer does not warm its cache. Pages load on demand, and warming is what made the starting design need page
versions in the bundle.

## A writer that nobody could tell
Seed 45671 with `--buffer-names` had a read miss a write that had returned on a healthy client. The exporter died with the bundle sent and its notice
unsent, and its shard had no host for 3 s. The writer's flush waited at that shard, which was all it knew of, and the importer took it for silent.
Our own definition of silence allowed this, and the simulator's check did not. We sided with the check.

The writer could ask other shards, but it may know of none. Instead the importer counts a writer that has not linked to it as silent only once it has
heard from the exporter's shard again (`handoff/strays.rs`). A reader then waits as long as if the file had stayed. Our first fix left the seed
failing: the importer had died too, and its successor knew nothing of the move. So a successor waits likewise for every shard that it has ever imported from.

At first an announcement that came more than 1.5 s after the move was taken for a successor's, and gave the writer a whole lease more. The independent check
then timed a read of a dead writer's file at 3.6 s, which we put down to an announcement that was merely late. Now each says for how long its shard has served.
