# One directory on several shards

## The problem
A wave writes 3,500 tasks' frames and logs a second into one shot, and the target is twice that. [One thread carries about 2,600](shard-thread.md), and two thirds of it are the changes themselves. So the names must be on several shards.

## Designs
Only the last was built. The others lost on paper.

| Design | Why not |
|---|---|
| Names stay on one shard, and only inodes, holds and flushes are spread | Five creates and a rename are 150 µs at the prices of a full thread, before sockets. 7,000 tasks a second leave 143. Each create would also span two shards |
| Split a directory once it is hot, as Ceph does | Names would have to move while the wave runs, and a client could not tell from an id where a name is. Every cache, snapshot and mirror would need the split's history |
| A name's stripe is the top bits of its hash | A listing would be the stripes one after another, with no merge and no equal hashes. But three of four renames from `.part` would be transactions, each of several drains |
| The directory is its own first stripe | One home fewer. But an old client, or a tool that we forgot, would see a quarter of the names. A directory with no names refuses them all |
| Stripes are born in a few **lanes** of the volume, each placed once | They would be apart from birth, with a small map. But every `mkdir` and `rmdir` would span shards, a create would be a new kind of transaction, and a show would sit on four servers |
| The policy is in the table of volumes | A new edit and a new message between shards. An inherited attribute needs neither, works below any directory, and comes back from a mirror |
| The client reads the policy at the volume's top | Each `mkdir` would depend on that shard, with or without a policy |
| **Hidden child directories, which the id tells of** | |

A stripe is then an ordinary home and region. Capabilities, moves, takeovers, write-back, quotas, eras and the reaping of orphans have no new case. The shard gained a birth, one step of transactions, and two refusals.
The id has the count in a serial that no directory could have had, so old clients still decode it. That takes nine of an id's 22 bytes, which is why stripes seldom nest.

### Times and the link count
The latest mtime of the stripes is not enough: a change on a shard with a slower clock would not raise it. So each stripe counts its changes, and each adds a nanosecond.
A `stat` reads the stripes one by one, and could count a subdirectory twice while it is renamed between two. So such a rename, like a `chmod`, raises a number in all of them, and a `stat` that finds two numbers reads again.

### Placement
Stripes that parted at birth would give every client four more entries in its map for each directory, for ever, and an import of ten thousand shots would make 80,000 moves.
So they stay together until one has had eight changes within a lease from more than one client. The shard then deals them itself, without the balancer's round. They are nearly empty, so that is quick. After ten idle minutes the balancer brings them back.
So they part at a wave's first few dozen creates, and not before it. The figures below include that.

## Figures
[Performance](../docs/performance.md#one-shot-with-stripes) has them. The target was a p99 below 250 ms at 7,000 tasks a second. **Eight stripes met it in seven runs of nine,** two of them barely. Four keep up, but never met it, so eight are the default.
With eight the busiest thread was hardly less busy, at 0.13 ms a task for 0.15. We did not find out which thread that was, or why.

- Four stripes whose links were made in the wave had a p99 of 338 to 549 ms.
- Our first runs with `--dial-early` had a p99 of five seconds, since all 25,800 handshakes then fell into the wave's start. So `crowd` has `--sudden`.
- One shard that is offered 7,000 has a p99 of 20 s, and two of three runs counted wrong answers. `crowd` counts any error as one. We repeated that on a confined server, and all ten examples were "the write lease ran out": an honest error, for clients that never renew a hold and waited over 20 s.
- Eight stripes cost a quiet directory about as much as four, in three runs of a debug build. But a `stat` of a file there took 146 µs for 54. Until a mount has a lease on every stripe, the kernel must ask it about the directory in each walk, and eight files seldom touch eight stripes.
- The first `stat` of a dealt directory asks each server. On a busy machine with a debug build it took 0.45 ms for 0.04, a `chmod` 8 for 1.2, and a rename between stripes 6.6 for 1.1.

## Checks
- **The model** (`baton-model stripes`) has 443,264 states, and fails without any one of its five rules. It was written after the first code, and not before it as we had meant to. It found nothing.
- **The simulator** (`--stripes`) has the usual judges, and a new one of a directory's times. Two planted errors are caught. Of 950 seeds, one found P1800. Another ran out of steps while its audit read many snapshots of a plain tree 21 deep.
- **pjdfstest** passed inside a directory whose stripes were on three servers: 384, and the 14 that need a remount or a limit on links were skipped.
- **The black box** kept every promise in two runs of a minute under a policy for most of its names, one of them root-squashed: 179,000 calls, 149 moves and 25 faults.
- Two independent tests, of races and of the tools, found P1820 and W1920, and a review found W1960.
- On a real cluster, idle stripes came back after ten minutes, and those of a removed directory after half of one.

## What went wrong
- **P1800, older than stripes.** A shard that had accepted an offer held back every message of a transaction for that subtree, although the exporter went on serving while it sent keys ahead. A `chgrp` took a second. Such a message now also goes to the exporter.
- **The policy showed in root's list of extended attributes.** The black box compares a tree with a local one, and condemned each directory. A backup would have differed too. It is unlisted now.
- **Events demanded a step in every transaction** of a recorded volume, so a `chmod` would have been tried for ever. We saw that while merging.
- **W1920.** A mirror with stripes still had version 1, and the build before restored them as empty directories. It now gets version 2 with its first.
- **W1960.** An old mount got `EINVAL`, which `rm -f` takes for a file that is gone, so it removed nothing and succeeded. It gets `EACCES` now.
- One `baton where` a minute kept idle stripes away for ever. A stripe now counts as idle below a small load.
- **P1820.** A listing of one file that is being renamed between stripes gave two names 23 times in 20,985. POSIX allows that, and a large plain directory does it too. Preventing it would have each such rename stop all stripes, so it stays, among the limits.
- A stripe whose head is accepted older could keep an old mode, and each create there would have lost its race for ever. `accept-older` now sets the directory's attributes again. One run by hand checked that, and no test does.
