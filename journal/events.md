# Events and limits

## The problem

In a studio's trial, no log had a trace of an `rm -rf`, `inotifywait` missed the frames of other nodes, and a client that flooded the servers could be found but not slowed. No request carried a user.
[The manual](../docs/volumes.md#events) says what was built. Only the chosen design of each part was built, so the others have reasons and no figures.

## Where an event is kept

| Option | Verdict |
|---|---|
| Keys in the pages of its directory, which move with it | Rejected. Events must outlive a removed tree, and a follower would have to watch every directory |
| Copy each log's records before they are trimmed, as first proposed | Rejected. It makes trimming wait for a second store operation, and readers parse three kinds of log |
| A stream for each shard and volume in the logged state, with a list of its stored segments | Designed first. At 1,600 events a second on a shard, 30 days are a million segments, and every checkpoint would carry that list |
| **The same with numbered segments, and only their range in the state** | Chosen. A time is found by bisection |

An edit closes a segment, and it is written only once that edit is durable. Every start of a shard then writes the same events under one key, so no crash leaves an object that is not needed later, and a deposed owner's late write does no harm.
The event of a transaction is a step that does nothing, and the coordinator adds it with the verdict. With the step of the new name instead, another client could reuse the old name, at another shard, before the event.

The setting goes to every shard from the command, in two rounds, and with every move. The second round says that the first has reached all, so a command that is killed leaves an error for readers, and no silent gap.
Gossip with the table of volumes would have needed no command to finish, but could not say when all shards record.

## Paths

An event has ids. A path from the client would cost every request of every volume, be wrong after a rename above it, and be missing from older mounts. A shard does not know the names of a file that is closed.
So the reader works paths out. A name is what an earlier event gave, or what the next event takes away, or else what a directory has now. That takes two passes, and a further look at the end of the streams after each search.
A file that was moved out of its birthplace before the events that are read has no pointer to its name. The reader walks the tree that was asked for, and gives up after a million names, with an event that has no path.

**A wrong guess:** that servers' clocks are close enough to order a directory's rename and the events below it at another shard. Nothing else in the system needs that, and credentials allow five minutes. A frame would have been shown under the old path, and so missed.
Shards now tell each other the time while a volume is recorded. Events are dated by the foremost clock, and expire by the hindmost, so one clock that jumps deletes nothing. A logical clock through clients would be exact for most cases, but costs every reply, and misses a client that is in the directory already.

## Finished frames

A client gives its right to write up when its last writer closes, so that is the event. But it does the same after an expiry and at an unmount, with the file half written. It now says so beside the user, in a message that is sent only when either changes.
A first version also called a file abandoned while any older record of a loss stood. A frame that was rendered again could then have been missed, so only a loss of that very hold counts.

## Limits

Each shard paces a limited client by itself. One rate for the whole cluster would need the shards to talk, and a flood is at one or two of them.
Two ways in which a slowed client could hold others up are closed. Its calls may hold a lock in its kernel that a revocation needs, so a revocation that is unanswered for two ticks lets them in. And it has one change of a file in flight, so a waiting `chmod` would keep back the flush that another client waits for: changes of a file that it writes or has locked are spared.
With 24 threads flooding three shards through one mount at 2 requests a second, another mount's publishing into the same directories took 0.01 to 0.12 s, against 0.01 to 0.03 s with no limit.

## What testing found

`baton-sim --events` replays the events on a model of the tree, matches them with the calls, and holds followers that restart against the whole. Four planted errors are each caught by a story.

- **H1940.** The step of the event came first in its part, and failed with `Raced` in a removed directory, where the step of the name gives `NotFound`. A link between shards was retried for ever. One seed in about 1,000 showed it.
- **P1941.** The command asked for the cluster's level in a way that takes an admin, so a pipeline's credential could read nothing.

## Figures

They are from an optimized build with assertions, on three cores of a machine with a load of over 100, and a store in memory. So only ratios mean much.

| | Without events | With |
|---|---|---|
| Servers' CPU in a night of 134 tasks with 5 moves, s | 2.31, 2.68, 2.67 | 2.65, 2.65, 2.41 |
| That night's p99, ms | 74, 94, 94 | 84, 112, 69 |
| Servers' CPU to import 100,000 empty files, s | 0.95, 1.26, 1.40 | 1.52, 1.63, 1.95 |
| The same to remove them, s | 1.71, 1.91, 2.15 | 1.75, 2.15, 1.72 |

A task has 12 events, whose cost is lost in the noise. An import has two for each file, at about 2.5 µs each. A stored event took 9 bytes, with names as regular as those of frames.

| Seconds | 300,000 events | 3 million |
|---|---|---|
| All of them as text; as JSON | 1.0; 2.0 | 12; 15 |
| The removals in one shot | 0.9 | 9.7 |
| The last second | 0.07 | 0.05 |
| `fsck` | 0.6 | 3.0 |

The reader took at most 141 MB. Decompressing is 2% of its time, and the rest is spread over decoding, allocation and maps, on one thread. A narrow question still decodes all of the volume's events in its time, twice. A filter of directories in each segment would be the next step.

## A writer whose right lapses (W1942)

A silent writer that has marked nothing loses its grant when another mount wants pages, and lives on. That was an `abandon`, and its later close was no `write`, since only the end of a grant made one.
The hold now remembers the lapse, and the client tells of a stop or an expiry with a writer open even if it has no grant. The first try forgot the lapse at the release of the buffer, which a woken writer sends first.
That note was not logged, so after a move or a takeover only the `abandon` showed. A writer that had heard of its lapse, and whose mount still read the file, also showed nothing until the last reader closed.

The rule is that **a right to write ends in the log only when its writer has finished, or cannot.** So a lapse now leaves a grant of no bytes, which allows no flush and no mark. Only the last option was built.

| Option | Verdict |
|---|---|
| A flag in `Author` | It costs a message at each close in every volume |
| Spare such writers in recorded volumes | It brings H25's wait back |
| Take any inherited hold without a grant for a lapsed one | The release of a mere lock would be an invented `write` |
| The client asks for a grant again at its close | Its release can be on its way before the lapse, and it then never hears of that |
| A new edit | It needs a level, and mends no store below that |
| **A grant of no bytes** | Chosen. Every store, move and client already carries a grant, and the note and its special cases go |

Such a hold does not count as a writer, so another mount still gets the right to buffer. If it expires, that is a second `abandon`.
The stories cover a takeover and a move, a writer that has heard of the lapse or not, and a close, a close beside a reader and a stop. A lock of another client is released in each, and gives no event.

The simulator's judge had taken an `abandon` for any writer's event. It now wants a `write` after the last write, unless the writer may have expired or the store has said no.

One gap is left, and is in the manual. Linux tells a mount of a last close only after `close` has returned, so a mount that dies or expires before its release is logged shows `abandon` for a whole frame.

## Late checks

A follower missed none of 472 frames while two servers were added and one was drained and forgotten. After `adopt` its cursor was refused, and the old events could still be read. Seeds 64 to 1563 of `--events` passed.
With 3 servers and 2 mounts, and with 30 and 20, on a busy machine: setting a limit took 0.15 to 0.36 s and 0.48 to 1.3 s, listing limits 0.03 to 0.07 s and 0.07 to 0.11 s, and `baton events` of a nearly empty volume 0.04 to 0.08 s and 0.34 to 0.79 s.
Beside servers of wire 19, `baton limit` sent its order to one of those and timed out (P1963). It now looks at the level first, which was checked by hand only.

## A search that a rename overtakes (W2061)

Seed 45000039 of `--events` had a follower miss a `write`. Its file was named in a deep directory, and so not where it was born. The reader searched the tree below its path, and a directory above was exchanged just then.
The search began at the old path and at the directories that were known to have moved, so it saw nothing, and the event passed for one of another tree.

The rule is that **a search shows absence only if no directory has left its reach meanwhile.** The reader now also searches the directories that were renamed during the search, until there are no new ones.
After 16 repeats it shows the event without a path, as it does beyond a million names. To search the whole tree again would have been simpler, but would seldom end in a busy volume.

## Beside a server that does not know a lapsed grant (L2190)

W1942's fix logs a lapsed grant as one of no bytes. An independent review staged what a server of `78ff799d` does when it inherits that: it answers the writer's next mark with `Invalid`, where ours says `PastGrant`.
A mount took `Invalid` to mean that the level has no marks, and lent pages of all its files unmarked for a write lease. Killed then, it lost stores with no record, in 3 of 3 runs. Neither build did that alone.

The rule is that pages go unmarked only at a level without marks, and a level never falls. So a mount now takes `Invalid` for a lapse if any mark of its session has been logged. Otherwise it gives a mark of pages one more try, after a new grant.
Our first form tried those without end, since we believed that no level calls them invalid. The same review found that a server of 0.2.1 does so below level 14, where a mapping would then have hung.
That leaves mounts of the earlier builds, and one whose first mark ever is of bytes and meets such a server. To take W1942's fix back would have kept a wrong answer for everybody, to spare a mix of builds of which none was released.
