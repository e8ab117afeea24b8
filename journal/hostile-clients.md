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
Memory has fixed limits, which [security.md](../docs/security.md#what-a-client-can-take-of-a-server) lists.

The flood of locks needed no limit. Each lock logged its whole hold, with up to 4,096 locks, and now logs itself. Over the first 5,000 locks the server wrote 20,959 bytes for each,
and a test now holds it below 1,000. The waiting requests of 160 sessions took a server to 1,052 MiB, and a test holds that below 600.

A request is charged to its credential only once it has to wait. Completion records and the links' buffers are counted a few times a second, and not as they change.
`cores/shard/examples/cost.rs` took 64 s of processor time before and 61 s after, once each, with a load of 150 to 370 on 32 cores. That would show only a large cost.

Our first limit on the links' buffers was 256 MiB. But when a whole farm asks for one large listing at once, a shard honestly holds gigabytes for some seconds, and would have closed
most of its links. So that limit is now only for links that stay full.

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
`cargo run --release -p baton-testing --example attacks` gives the p99 in milliseconds of a polite client with another credential, on the same shard. Quiet spells and attacks alternate, three times 1.5 s each.

The builds from before and after this work ran side by side, once, with a load of 61 to 66 on 32 cores.

| Attack | Reads, quiet | Attacked | Attacked, before | Syncs, quiet | Attacked | Attacked, before | Server's peak, MiB |
|---|---|---|---|---|---|---|---|
| Does not flush another file | 1.1 | 1.6 | 2.1 | 8.7 | 9.7 | 9.7 | 58 |
| Parks requests, 40 sessions | 2.2 | 5.5 | 8.3 | 12.4 | 13.8 | 22.9 | 311 |
| Shared locks, 4 sessions | 2.2 | 6.3 | 29.4 | 10.5 | 24.5 | 157.1 | 63 |
| Reads, 200 sessions | 3.1 | 7.4 | 13.4 | 13.8 | 23.8 | 29.7 | 82 |
| Changes, 200 sessions | 2.0 | 8.7 | 23.6 | 10.6 | 27.7 | 41.5 | 117 |
| Never listens, 100 sessions | 2.2 | 76.3 | 15.7 | 13.8 | 80.0 | 49.1 | 1272 |
| The fuzzer's requests, 8 sessions | 2.3 | 5.8 | 6.5 | 13.4 | 17.0 | 18.2 | 60 |

**We aimed for at most twice the quiet p99, and floods miss that.** Reads take two to four and a half times as long, and syncs up to 2.6 times. An earlier run, with a load of 65 to 144, gave up to three times.
We guess that it is the wait for the end of the turn in which a polite request arrives. To keep the shard idle instead would slow a farm whenever a workstation is connected.

The client that never listens costs far more, and in this run more than before. We have not found out why. A spell ends before its links are closed, which takes 10 s.
