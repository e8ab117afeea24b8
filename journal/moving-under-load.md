# Moving a subtree that is being written

## The problem
A move should leave its subtree unserved for under 100 ms. With 1,000 clients appending and syncing in it, the pause was 208 to 291 ms
on a quiet machine, and `fsync` p99 was three to four times that without moves. The servers' logs showed bundles of about 10 MB: all the
dirty keys, which the exporter encodes and the importer decodes and logs while nobody serves.

## Options
1. **Write the region's pages back first** (`9584515`, removed in `df9f5ff`). This is the starting design, and what gave those figures.
   A thousand directories take a store write each, and are dirty again before the pass ends. It cannot converge under load.
2. **Send the dirty keys ahead, while serving** (`cores/shard/src/migration/precopy.rs`), as virtual machines are migrated. Each
   instalment is one log write, whatever the number of directories. The bundle carries what has changed since: 0.6 to 1.7 MB.

The second adds no commit point. The exporter's log still has everything, and if the importer has lost its deposit the bundle is sent
whole. It needs one rule: the region is not written back meanwhile. Without it, 1 of 150 simulated seeds fails.

## Wrong guesses
With bundles a tenth of the size, the pause was still 130 to 320 ms. A trace of long turns showed two other causes.

- **Checkpoints.** An exporter that has just given everything away looks quiet, and a quiet shard writes its state out: 22 MB of
  undelivered cargo, in the middle of the pause. The importer did the same with its deposit. They now wait for an eighth of a lease.
- **The notices.** Each side writes to 2,000 sockets, which took 41 and 56 ms. Large batches are now written from up to six threads
  (`120ab94`). The bundle still leaves after the notices, since a client that hears from the importer first must drop its cache.

A server's table of file descriptors also grew while thousands of clients were dialling it, and each doubling blocked for 20 to 47 ms in a
small test. It is now grown at the start (`e7327e3`); on a busy machine we could not see the difference.

A quarter of the shard's thread was in `malloc`, so we took mimalloc (`88a05d9`). On a busy machine its gain was within the noise. Huge pages were
turned off with it, and on again for servers in `3c90756`.

## Memory that grew for seven minutes
In a long storm the four servers went from 0.8 GB to 2.2. We guessed at links, at readers that moves leave behind, and at huge pages. A build that counted its allocations
showed no leak: 0.24 GB were in use when 2.0 were resident. What grew was the *size* of the directories' pages, and past 84 KiB mimalloc gives each thread 4 MiB for each
size of buffer. A server on a directory store has some sixty threads, and whichever is free reads a page.

`journal/scripts/long-storm 300 --rest-ms 400`, one run of each, at loads of 70 to 180. The first made 12,400 operations a second; the others ran side by side and made 9,500.

| MB in use / resident, after minutes of moves | 0 | 2 | 4 | 5 |
|---|---|---|---|---|
| As it was | 99 / 755 | 185 / 1,013 | 258 / 1,820 | 239 / 1,906 |
| Without huge pages | 109 / 323 | 185 / 538 | 251 / 899 | 259 / 1,123 |
| *Chosen:* without mimalloc's 4 MiB pages (`c350ccf`) | 111 / 742 | 186 / 725 | 269 / 826 | 329 / 880 |

So huge pages only made it worse, and servers kept them [until later](bugs/K48-memory-in-a-storm.md). The fix is a flag for the C compiler ([now in `build.rs`](one-program.md)), and a test fails if a build lacks it.

## A leak while the store is dead
When a long storm killed its store, the servers' memory went from 995 MB to 1,233 in 151 s, with nothing served. We first suspected writes that we had
given up on and librados had not, but it drops those after 30 s. Reading found another cause. A client that gets no lease dials again about every 2 s, and each link
leaves a reader behind. Readers were forgotten by the clock of time served, which stands still in an outage. Now only a session's latest reader waits
for that clock (`7afaa07`). A unit test shows the leak and the fix. We have not repeated the outage at full size, so we do not know that this was all of the growth.
A shard whose store dies *during its replay* does no housekeeping, and still keeps each old link's reader and requests until the store returns.

## A second pass
The pause was 61 to 69 ms with 2,000 clients, and once 1.5 s under heavy load. A profile gave about 20 ms of the two shards' threads for each move, mostly in splitting, encoding, decoding and absorbing the bundle. The rest is waiting.

| Change | Why |
|---|---|
| Chunks go ahead until 96 KiB are left, or the rest stops shrinking | Up to 1.5 MB were left. With 1,000 clients bundles now have 0.15 to 0.23 MB |
| Each logged chunk prolongs the offer, up to 2 *R* | A busy shard ran out of its 0.75 s, and put all the rest into the bundle |
| A bundle goes whole only if the importer says that it lacks the chunks | It did after 375 ms without an answer, so a slow importer got up to 48 MB more |
| The export and the import wait for no append in flight, and the import goes ahead of the requests that have waited | Each could wait for a large group commit |
| The offer travels on the bundle's connection | A large bundle dialled in mid-pause, behind the handshakes of all the clients that had been sent to the importer |

The last four were found by reading. **None has been timed by itself, or on a quiet machine.** Together they gave 27 to 48 ms with 1,000 clients on four cores at a load of 150.
On separate machines with 4,300 clients the longest pause went from 1,044 to 745 ms, in two runs that differed in much else. There a bundle with 128 dirty bytes still took 260 ms.
We suspect the four packets that each holder costs, which compete with the appends and the bundle.

## After a crawler
Lookups all over an archive leave a capability table in each directory, and a bundle carried them all. With 180,000 of them the pause was 1,014 ms, on four busy cores.

| Option | |
|---|---|
| Send the tables ahead, as the dirty keys are | It needs a new message, and a record of what has changed since |
| Move the region in parts | A region has one root, so that is one move for each of thousands of subdirectories |
| Grant nothing in a directory's first visit | A real crawler makes several requests in each, and every cold task would pay a round trip more |
| Always keep the tables few | A second `find` or `git status` of a large tree would be cold, though nothing has moved |
| **Recall them just before the move** | Chosen (`caps/thinning.rs`). A recall is allowed at any time, so the handoff's rules and its model are unchanged |

With over 8,192 tables that have at most 16 capabilities and no grant in the last second, the exporter recalls those, 1,024 in a turn, and then offers the region anew. It goes on for two read leases at most, so a slow client cannot stop the move.
A crowd's tables stay. With 200,000 tables the pause was then 75 ms, and the longest call fell from 947 ms to 378. The command took 6.1 s in place of 4.0, and the crawler loses that part of its cache. That is one run of each:

    baton bench rate --kind cold --name big --files 300000 --per-directory 1 --unspread --prepared --clients 6 --depth 4 &
    sleep 13; baton move /big --to server-1

The threshold follows from the limit on capabilities, which half of the simulator's seeds set so low that any idle table is recalled.

## Where the pause goes with 2,000 writers
It has two round trips to the store, one for the export's append and one for the import's, and one between the servers. On a quiet machine with RADOS, `flush-move --clients 2000 --rest-ms 100 --seconds 6` gave these at f22e215c, in nine moves.
They are from the servers' logs under `BATON_LOG=info,baton_server::history=debug`.

| From; to | ms |
|---|---|
| The commit; the bundle is ready | 7 to 16 |
| Then; it has been sent, decoded and applied | 22 to 42 |
| Then; the exporter has the importer's answer | 13 to 28 |

The longest pause of each run was 59 to 76 ms, and 57 to 71 before notices were paced and tables thinned: here every client is a writer, and no table is idle. **The target of 25 ms is missed.**
A profile on a busy machine gave about 40 ms of the two threads for each move, chunks included, with no one part above two fifths. Every bundle has all sessions and all of the region's holds, which are split off, copied, encoded twice and decoded.
To get to 25 ms they would have to go ahead as the dirty keys do, and that needs a new message and a new edit.

## What is left
[docs/scale-failures.md](figures-of-the-three-failures.md) has the figures. The longest pause of a run fell from 211 to 289 ms to 60 to 126, and p99 from over three times that
without moves to about twice: on the target, not safely under it. Every writer meets every move, and one shard serves only 20 to 35 syncs per writer in a second, so the calls that meet a move are more than 1%
and p99 is simply their wait. That is the pause, a thousand page loads at the importer, and one turn of the queue. Sending pages ahead too is the next step; we
have not built it.
