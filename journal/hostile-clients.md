# A client that will not flush, and one that takes all it can

## The problem
With one stolen credential, a client could keep a file's readers waiting for ever, by renewing its hold and ignoring the requests to flush. With a read-only one, shared locks
wrote 900 MiB of log in 14 s. And all of a shard's limits were for one session, while a session costs one connection to make.

## A writer that does not flush
A deadline alone would take an honest writer's data whenever the store is slow, and [a busy store](busy-gateways.md) can take minutes. These options were reasoned about, and the last two were built.

| Option | Why not |
|---|---|
| Count the time in which the shard's own log goes on | The data store may be another, and its queues are at the gateways |
| Let readers go on without the flush | They would miss writes that had returned, and the writer would not be told |
| Start the count again at each commit | A byte now and then would do for ever, and an honest batch on a thin link can take longer than a lease |
| Have the writer prove that it uploads | A hostile one can upload slowly too, so the proof shows nothing |
| Count only time in which a canary is stored promptly, and give sixteen leases to a writer that says it is flushing | We built this first. Every liar said so, and got sixteen |
| **Count that time unless a gateway speaks for the writer, and have honest writers buffer only what they can flush** | |

We had thought that no rule could stop every hostile writer after one write lease and no honest one ever, since a hostile client can do exactly what an honest one on a thin link does.
What we had missed is that the honest one chooses what it owes. It now starts with 8 MiB of buffers, grows them to what its quickest large batch would carry in a quarter of a lease, and halves them after a batch that took longer.
A small block counts as 16 KiB more, so that there are about 4,096 at most. The client's word was then of no use, and both of its messages are gone. The price is that a new mount's first large file waits for one upload after 8 MiB.
We did not also send the wanted file first, since all of a mount's buffers now fit into the time.

A store can be prompt for one block and still need long for all of them: at 1.5 s each, one after another, 64 MiB take 24 s. So the limit grows by 64 times the canary's own time, or the log's if that is longer.

The canary is an ordinary upload under the root directory's name, which gateways already had deleted as garbage. Four things were not obvious.

- A refusal starts the count again. A store that is all but full takes a block now and then, and such moments would add up against a writer whose own blocks it never takes.
- No canary is sent to a store with less than 64 MiB left, where it would take the room that the writer is waiting for.
- The canary has a credential of its own, so it passes where the farm's uploads wait. At first no time counted while any gateway turned anything away, and an attacker could so stop the clock for good, with its own allowance.
  Now each gateway names the sessions that it has kept waiting: for memory, for the store, for an overdraft that others of the credential have, or for a server that is slow to settle. The canary now asks for an overdraft too, since small allowances had kept it out.
- The writer is evicted, and does not just lose the one hold. It has been renewing, so it believes in its locks, and an eviction is the one way that we have of telling it otherwise.

A thief can still have a gateway name it, by taking its credential's share from other sessions, and the gateway cannot tell that from an honest neighbour's plight. So the gateways' word is good for sixteen leases.
Whoever can starve an honest writer for that long has its credential, and could overwrite its file anyway. Honest neighbours take turns. By our arithmetic the stretched limit covers 1,024 times what a gateway has in flight,
which with the default memory is the full buffers of 3,000 mounts at once. We considered giving an overdue writer a share of its own, which would need no stretch. But a thief can make its own sessions overdue at will, so that share would have had no bound.

An old story of the simulator's then failed, and rightly. A store can hang on one client's block and take every canary, as when one of its daemons is frozen, and for a client with keys no gateway knows of that.
Such a client now sends a block that is a quarter of a lease late, and that somebody waits for, by a gateway or server as well, one at a time. That either stores it or becomes its witness.

The test of a starved neighbour found another defect. The *reader's* hold expired, because its renewals waited for a `GetAttr` that was waiting for the flush. Had it held a lock there, its whole mount would have expired.

We had eight mounts write 64 MiB each to an emulated disk of 10 MB/s, while other mounts called `stat` on their files. The write lease was 6 s, and nobody was evicted or lost a write.
These are debug builds with a load of about 200 on 32 cores, where gateways that get no processor cause hedges under either rule.

| | Longest `stat` | Carried by gateways and the server, for 512 MiB |
|---|---|---|
| Two gateways, the first rule | 108 s | 1,033 MiB |
| Two gateways, now, in two runs | 15 and 17 s | 672 and 772 MiB |
| The same, without passing over thin links | 16 s | 695 MiB |
| Direct access, now | 14 s | 233 MiB |

The last row is the price of a witness: with direct access, a store that is this busy does 45% more work while every file has a reader waiting. A shard could spare it that, by telling a writer when its time is being counted.

The sweep used to give up altogether at a block under a live directory's name. A gateway that died with a canary would have left one, and so could any writer.

## Shares
A farm of 4,000 mounts has one credential, so a fixed rate would be too low for the farm or too high to matter. Time and room in the log are shared only when two credentials want them.
The limits on memory follow from `--memory`, and [security.md](../docs/security.md#what-a-client-can-take-of-a-server) lists them.

The flood of locks needed no limit. Each lock logged its whole hold, with up to 4,096 locks, and now logs itself. Over the first 5,000 locks the server wrote 20,959 bytes for each,
and a test now holds it below 1,000. The waiting requests of 160 sessions took a server to 1,052 MiB, and a test holds that below 600.

A request is charged to its credential only once it has to wait. Completion records are counted a few times a second, and not as they change.
`cores/shard/examples/cost.rs` took 64 s of processor time before and 61 s after, once each, with a load of 150 to 370 on 32 cores. That would show only a large cost.

Our first limit on the links' buffers was 256 MiB. But when a whole farm asks for one large listing at once, a shard honestly holds gigabytes for some seconds, and would have closed
most of its links. So a credential that has no room now waits, and only links that stay full are closed.

We did not punish a client that ignores revocations. It would take a new session, and to punish its credential would take the caches of the whole farm.

## What the simulator found
The reminders changed the course of its runs, and in one of them a sync took 17 s. A shard that is short of capabilities recalled the same directory again and again, a slow reader was
late with each answer, and changes there wait for any recall. A hostile reader could have kept them out for ever. A directory is now not recalled while changes are waiting for its last recall.

Our first test of a client that never reads passed on the old build too. Its own socket gave up after 2 s, because it could not send. It now sends little, and checks who hung up.

## What a second look found
We thought that the work was finished, and then asked of every wait in the shard what ends it. With a root-squashed credential, four attacks on a real server each had a polite call still waiting after 30 s, with a write lease of 8 s.
Their tests and most of the others' are in `cores/shard/tests/stories/stalls.rs` and `hostile.rs`.

| Attack | What we had missed | Now |
|---|---|---|
| Lose races for a name that it may not change, on a real server | It joined the queue before its permission was checked | That is checked first |
| Take `Op::Map` on two files in turn, on a real server | A mapping is granted however contended the file is, and anybody could ask | It needs the right to write |
| Renew `Op::Keep` and never answer, on a real server | A keeper ran up no debt, and every symbolic link lets everybody write | Plain files only, and a reader gives up after a write lease |
| Answer flush requests for one reader at a time, on a real server | Each answer ended the debt | It owes the latest request |
| Always have the reply to some `Acquire` waiting for the log | The recall was put off, and the debt with it | The debt comes first |
| Rename a name that it says leads to `/` | The root's part was prepared, and hid it, before the name was looked at | The coordinator checks its own names first |
| Line up links to one file behind a reader that ignores revocations | Each took a read lease, and nothing bounded the row | A transaction is aborted after a write lease |
| Overlap renames that hold a directory still | Such intents are shared, so there was always one | New ones give way to a waiting change |
| Begin transactions and hang up | Only requests were counted, and they go with the link | Credentials share them |
| Keep one directory colder than the one that it hoards names in | Only the coldest was recalled | Grants stop above the limit |
| Keep asking for a listing that has no room for all the files that were born in its directory | The listing covered the rest too, so a change revoked it again and again | It leaves out those that a change is waiting for |
| Call itself `baton` | `baton clients` hid that name, and showed no credentials | It shows both |
| Say that it watches 262,144 files | The table was one for all | Credentials share it |

We did not evict keepers, since a thief would take turns with many sessions, and a reader of kept stores is refused anyway. Nor did we have a transaction give up at its first wait, which would shorten
the hiding of a file: revocations are common, and each would cost an honest rename a second round.

That still let a thief hide any file or empty directory for a write lease at a time, by naming it in a link or as what a rename replaces, and being slow about a later part.
Preparing other people's parts last would break the order of ids that rules out deadlock, so we closed each way in instead.

- A link needs what `fs.protected_hardlinks` asks for, and the file's own part checks that before it hides anything.
- If what a rename replaces comes before its directory in that order, the transaction begins with a trial of the new name and of the right to change it. A trial holds nothing, so it cannot deadlock.
  It costs one round trip, and clients that may act as root are spared it.
- No check helps a directory that is held still, since the thief's own really lies below others'. Such an intent takes back its vote once it is an eighth to a quarter of a read lease old and a change is waiting.
  An honest move of a directory then tries again.

The ceiling on capabilities cannot simply apply to `Op::Map`. A mapping that is refused its capability is not told of others' writes, which is a wrong answer. One that had to wait for room could be kept waiting by any reader
that keeps the table full, which is a new stall. So above the ceiling a mapping's capability takes the place of the oldest of its credential's last 1,024, which is revoked.

Floods of `CatchUp` and of lock waiters cost the product of two things that a thief chooses, and are now charged to the turn's budget. That first made `CatchUp` worse. The work that a turn left over was done
in the next step, and charged to whichever credential that step was for, which then had to wait until the flood had used as much. The driver now does that work before it visits any link.
This is the longest `mkdir` in 15 s, in three runs of a debug build beside the old one, with a load of 160 to 350 on 32 cores.

| Flood | Before | With the budget | With the driver's change too |
|---|---|---|---|
| `CatchUp`, from 300 sessions | 236 to 377 ms | 984 to 1,258 ms | 63 to 152 ms |
| 5,000 lock waiters | 98 to 125 ms | 13 to 19 ms | Not measured |

## The attacks, on `cb817b4`
The wire has changed since, so we ported each attack to that commit's own test harness, and ran it once on a debug build, with a directory as the store. All of them succeeded.

| Attack | What happened on `cb817b4` | Its test now, in `testing/cluster/tests` |
|---|---|---|
| Replace a block of root's program | Another mount ran the forged script as root, and `fsck --deep` passed | `trust`: `a_block_that_was_forged_with_the_keys…` |
| Delete blocks after a revocation | The client deleted 10 of 10, and readers got `EIO` | `trust`: `a_stolen_credential_replaces_and_deletes_no_block…` |
| As squashed root, read a 0600 file, remove from a 0700 and a sticky directory, move root's directory, make a setgid-0 program | Each was done | `security`: `a_squashed_root_can_neither_read_nor_remove…` |
| Park 40 requests with long `handled` lists | The server went from 38 to 2,005 MiB | `trust`: `a_request_that_would_swell…`, and `floods`: `the_requests_of_many_sessions…` |
| Shared locks, with a read-only credential | The server wrote 19,432 bytes for each | `floods`: `a_flood_of_shared_locks…` |
| Renew a hold and never flush | The reader still waited after twenty write leases | `floods`: `a_client_that_renews_its_hold…`, and `trust`: `a_writer_cannot_stop_its_clock…` |
| Ask the web page under a foreign host name | It answered 200 | `operating`: `the_web_page_answers_only_to_its_own_names…` |

## What an attack costs others
We aimed for a polite client's p99 to at most double under each attack, and for a server to stay within a configured bound. We built two designs. **The second keeps the bound, and still misses the p99 under some attacks.**

| | The first, last on `87d89b3` | The second, from `a478d64` to `7cee44d` |
|---|---|---|
| Time | Credentials share each turn, and answers leave at its end | While two credentials have links, a turn is cut into slices of 25 µs. Between them, the one that has had least is read and answered first |
| The log | Under load, an append waits for those in flight | One that a light credential waits for starts at once |
| Parked requests | All are tried again in one turn | That is spread over many |
| A link that does not drain | Its replies pile up until it is closed, after 10 s | None is made while 128 KiB are unsent |
| Memory | Separate limits, with no total | All follow from `--memory` |

`cargo run --release -p baton-testing --example attacks 2` times an uncached read of metadata and a small write with its sync, by a client with another credential on the same shard. Quiet spells and attacks alternate.
The server has four cores, and the polite client and the thief two each. We ran `87d89b3` and `b1c31cf` in turn, three times, on an otherwise idle virtual machine with 32 cores, whose processors waited at most 0.2 s in a run for the host's.
Each number is one run's p99 under attack, divided by its quiet p99. Three attacks were written after the first design.

### With the store in memory
This is with `TMPDIR=/dev/shm`, and shows the shard itself. The quiet p99 was 0.3 to 0.6 ms for reads, and 0.5 to 0.8 ms for syncs. Each p99 under attack is of 375 to 1,150 samples.

| Attack | Reads, first | Second | Syncs, first | Second | Peak MiB, first | Second |
|---|---|---|---|---|---|---|
| Does not flush another file | 1.1, 1.1, 1.0 | 1.4, 1.2, 1.3 | 1.2, 1.4, 1.4 | 1.3, 1.2, 1.5 | 65 | 63 |
| Parks requests, 40 sessions | 8.8, 8.1, 7.1 | 1.1, 1.2, 1.4 | 1.5, 1.5, 1.6 | 1.3, 1.5, 1.4 | 329 | 84 |
| Shared locks, 4 sessions | 7.4, 7.8, 7.2 | 1.2, 1.2, 1.2 | 9.5, 8.3, 9.5 | 1.6, 2.0, 2.0 | 68 | 62 |
| Reads, 200 sessions | 5.1, 6.0, 5.8 | 0.7, 0.9, 0.9 | 4.7, 5.1, 5.4 | 1.0, 1.3, 1.3 | 85 | 88 |
| Changes, 200 sessions | 5.6, 6.4, 6.4 | 1.1, 1.0, 1.9 | 6.1, 6.8, 7.7 | 1.0, 1.0, 1.2 | 122 | 122 |
| Never listens, 100 sessions | 39, 9.4, 11 | 1.7, **2.3**, 1.7 | 57, 15, 17 | **5.5, 3.8, 7.7** | 1,306 | 160 |
| Never finishes a long message, 200 links | | 1.0, 1.3, 1.1 | | 1.3, 1.5, 1.5 | | 235 |
| Leaves the longest watermarks | | 1.7, **2.1, 2.2** | | **2.6, 3.1, 3.3** | | 324 |
| Asks for blocks and never listens, 100 links | | 1.2, 1.7, 1.8 | | 1.7, **2.4**, 1.4 | | 605 |
| The fuzzer's requests, 8 sessions | 2.0, 1.9, 1.8 | 1.0, 1.2, 1.3 | 2.1, 1.7, 1.9 | 1.3, 1.4, 1.3 | 72 | 64 |

- **Watermarks** take a sync's p99 to 1.8 ms. One message lists 65,536 numbers, and a slice cannot end inside a message. In a profile on a busy machine, the shard's thread spent 58% of its time copying memory and 23% decoding those lists.
- **The client that never listens** takes it to between 2.4 and 3.8 ms, while the median stays below 0.4 ms. We have not found out why: its profile is flat.

### With the store on a disk
The store was a directory on ext4 without a journal. The quiet p99 itself then varies, from 0.3 to 1.6 ms for reads and from 1.8 to 7.7 ms for syncs, so one ratio says little.
The second design's last three runs are of `e023622`, on another such machine, whose processors waited up to 0.8 s.

| Attack | Reads, first | Second | Syncs, first | Second |
|---|---|---|---|---|
| Does not flush | 1.1, 0.9, 0.8 | 1.1, 0.8, 0.9, 0.7, 1.0, 1.2 | 1.2, 1.0, 1.2 | 1.2, 0.9, 1.2, 0.9, 1.2, 0.9 |
| Parks requests | 4.5, 6.1, 3.0 | 0.9, 0.8, 1.0, 1.0, 1.0, 1.9 | 1.3, 1.3, 1.5 | 1.1, 0.8, 1.4, 1.1, 1.1, 1.2 |
| Shared locks | 7.5, 7.9, 8.2 | **5.1, 2.3**, 1.8, **2.9, 3.1**, 1.9 | 4.1, 3.9, 3.1 | **2.5, 2.1**, 1.9, **2.1**, 1.8, **2.3** |
| Reads | 4.7, 1.8, 5.5 | 0.4, 0.3, 0.7, 0.3, 0.7, 0.7 | 2.1, 1.3, 1.9 | 0.6, 0.5, 0.5, 0.4, 1.5, 1.4 |
| Changes | 2.9, 9.4, 2.0 | **4.8, 3.8, 3.2, 3.9, 2.4**, 1.9 | 2.1, 3.9, 2.1 | **2.4**, 2.0, **2.2**, 1.8, 1.4, **2.1** |
| Never listens | 9.5, 12, 3.5 | 0.8, 0.6, 0.8, 0.5, 1.0, 1.1 | 3.4, 4.3, 2.6 | 1.7, 1.2, 1.6, 1.3, 1.5, 1.2 |
| Never finishes | | 0.5, 0.4, 1.8, **5.0**, 1.5, 0.9 | | 1.0, 1.3, 1.3, 1.5, **2.5**, 1.1 |
| Watermarks | | **2.1, 2.2**, 1.7, 1.9, 1.6, 1.9 | | 1.7, 0.8, 1.5, 1.7, 1.5, 1.2 |
| Blocks | | 1.1, 1.2, 0.9, 0.9, 1.7, 0.7 | | 1.3, 1.6, 1.6, 1.1, 1.2, 1.1 |
| The fuzzer's requests | 2.3, 3.0, 4.7 | 1.4, **3.5, 2.6, 3.7, 2.5, 3.4** | 1.8, 1.6, 2.6 | 1.4, 2.0, 1.6, 2.0, **2.9, 2.1** |

Under any attack, the second design's worst p99 was 4.9 ms for reads and 12.1 ms for syncs. The attacks that keep missing are those that keep the log busy.
We suspected long turns, and timed their parts. But in three spells of the fuzzer only three parts took over 0.4 ms, while the shard's thread waited that long for a core 857 times, for 1 ms on average.
With the store in memory it never did. So the bottleneck comes with the directory's threads, which do the file system's work inside the server. We have not measured attacks on RADOS or S3.

Two more guesses were wrong. With sixteen cores the thread still waited 776 times, and we do not know why the kernel did not move it. Without huge pages it waited 804 times, and those runs were the worst of all:
7.3 times the p99 of reads under shared locks, and 5.6 under the fuzzer. Huge pages may explain the rare turns of 4 to 5 ms under long messages, which were shorter without them.
A checkpoint is made in one turn too, but the turns of about 8 ms that we saw under a flood of changes were too few to reach the p99.

Our first measurement, of the first design on a disk, had a load of over 60 on 32 cores. It put the floods at two to four and a half times, and parked requests at 2.5. That flattered it, since the quiet p99 of reads was already 2 ms.

### Memory
The peaks above are with the default bound of 16 GiB, and the highest in any run of the second design was 704 MiB, for blocks. The `floods` tests set it to 384 MiB. In one run of a release build, a server took at most 141 MiB under
each attack by three credentials, and 156 MiB under all ten at once. A gateway took 99 MiB. Each of those attacks lasts only about 3 s.

### What it costs
Slices take more system calls for the same work. These are the thief's own requests a second, in thousands, with the store in memory and the polite client at work.

| Flood | First | Second | By medians |
|---|---|---|---|
| Reads | 343, 328, 344 | 185, 193, 240 | 44% fewer |
| Changes | 150, 190, 175 | 93, 115, 106 | 39% fewer |
| Shared locks | 25, 25, 25 | 15, 14, 16 | 41% fewer |

A shard cannot tell a flood from a busy farm, so a farm that saturates one should expect the same while any other credential has a link there, even an idle one. With one credential no turn is cut.
The two commits differ in more than the slices, and we have not measured their cost alone, nor on a render night. We kept the second design because under the first, a polite client's *median* read took five to nine times as long in a flood.
