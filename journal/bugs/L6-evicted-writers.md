# L6: a healthy mount was evicted for a delay that was not its own

## How it showed
A review of commit 61f4243 found it. Another mount wanted a file that this one was writing. About 23 s later the writer was evicted, and lost its unsynced writes and all of its locks. It took one of these:

- Its flush waited at the shard, for a slow page, for a link whose coordinator's log was refused, or for a thief's renames of the file.
- It kept writes for damaged metadata or the quarantine.
- Its link had become thin, a gateway allowed it very little, or its blocks were stuck for sixteen write leases.

A slow page could also let the shard free a removed file while the request to hold it was waiting.

## Cause
The shard judged a writer by whether the flush had been made, and excused only the delays that it knew of: its own log, its canary, and a gateway's word.

## Fix
More excuses would never be all of them, and no shard can tell a thin link from a thief who trickles. So eviction no longer depends on them.

- The shard reminds an overdue writer in each read lease, and a mount answers `Flushing` at once. Only a writer that ignores reminders for a write lease is evicted.
- When an answering writer would have been evicted, those who wait for it get `EIO` instead, until it has flushed. A truncate fails too, since the writer is still buffering.
- So that they do not fail for the shard's own delay, no time counts while the writer waits for a page. Time in which the shard puts its change off counts a sixteenth, as a gateway's delay does, because a thief can arrange that.
- They also go on waiting, for sixteen write leases at most, while the writer commits anything at all. Seed 7005246 with `--gateways` needs that: its writer has 150 files to get through a tiny allowance.
- When an intent ends, a holder's waiting request goes ahead of the next transaction.
- A removed file does not age while a request for its hold waits.

The simulator's canary no longer fails when only one shard's log is refused, which had hidden the first case.

## Cost
Two new messages. Calls that wait for a writer which commits nothing fail with `EIO`, where they used to succeed at the price of its data.
A modified client that answers reminders can make calls on a file that it may write fail until an operator evicts it or revokes its credential. Before, it needed a new session for every write lease.

## Tests
- The shard's stories in `hostile.rs`: `a_writer_that_answers_keeps_its_hold_and_those_who_wait_get_an_error_instead`, `a_writer_that_stops_answering_is_evicted_a_write_lease_later`,
  `time_in_which_a_transaction_keeps_the_flush_waiting_counts_against_nobody` and `a_removed_file_is_not_freed_while_a_request_for_its_hold_waits_for_the_store`.
- The simulator's stories in `hostile.rs`, of a thin link, of stuck blocks and of a slow page.
- `a_thief_that_keeps_a_writers_flushes_waiting_cannot_have_that_writer_evicted`, on real processes.
- The cases `writes_kept_for_damage_are_lost_after_one_stat`, `slow_directory_evicts_a_writer` and `writer_beside_another_shards_refused_log`.

## Attack
**A thin link still cost a healthy mount its writes,** by expiry. Small files travel inside their flushes, and renewals queued behind those. In the simulator, 450 files of 15 KiB at 2 Mbit/s lost 350 holds, and `syncfs` failed.
Answers to reminders queued there too, so a reader could have the writer evicted. Now:

- Renewals go first once more requests wait than the window takes.
- A shard sees that a client's flushes lag, since they come from before it had the answer to one of a read lease earlier. Whatever that client says then renews all of its holds, and it has sixteen leases to answer a reminder.
- A flush of 1 KiB or more is not repeated on the same link. If it came too late, it rests while its client is in doubt. Without that, the copies filled the link and the sync never ended.

Nothing was then lost at any rate that was tried, down to 40 kbit/s. But a flush that is over half a write lease on its way is sent again, so those 450 files took 56 s at 2 Mbit/s and half an hour at 400 kbit/s, and were not done by then at 80.
A hold that its client has forgotten lasts for as long as that client's flushes lag.
A link that is thin the other way is [L61](L61-reminders-on-a-thin-link.md).
The tests are the two that use `write_small_files` first in the simulator's `crowds.rs`, `a_heavy_flush_that_came_too_late_rests_until_a_renewal_is_answered` and `flushes_that_lag_keep_a_hold_whose_silence_a_successor_has_inherited`.

With the first fix switched off, five of the shard's stories and the simulator's of a thin link and of stuck blocks fail. That of a slow page did not, and has been mended.

**Promise D52 is broken** for a modified client that answers reminders, and stands as it was. To evict such a client is to evict a mount whose blocks are stuck, or whose writes are kept for damage, since the shard sees the same of both.
That would break B9 and D17, and lose data. `a_rogue_that_answers_reminders_and_never_flushes_is_evicted_within_sixteen_write_leases` is expected to fail.
D17 is not kept in full either: those who wait for stuck blocks fail after sixteen write leases. Without that limit a thief could keep them waiting for ever.

With a write lease of 4 s and one writer's block held up at the bucket, another mount's `stat` outwaited 20 s and was right, failed with `EIO` after 96 s, and ended within 3 s if the writer was killed or frozen; a writer that lived lost nothing. The older build outwaited those 20 s too, so this shows no harm, and not the gain.
In both builds a create in that directory on the waiting mount waits as long, and a second lookup of that name cannot be interrupted.

## Waiters who failed after one write lease
The simulator found it, with `--gateways` and seed 7119808. Those who waited for stuck blocks had the sixteen leases only if a gateway said that it kept them waiting, which one that they never reach cannot.
A writer now says in `Flushing` whether it is uploading, in wire version 14, and the one write lease begins again with each such answer. The test is `a_reader_outwaits_blocks_that_are_stuck_for_two_write_leases`.
It costs time: behind a writer that never gets through, or a thief who says so, a call now fails after sixteen leases. A thief could have those by trickling before. Evictions are as they were.

## An attempt that was undone
4921a1c7 had gateways and servers report every session from which any part of an upload had come. It evicted a writer after fifteen write leases in which it had committed nothing, had been seen to upload nothing, and had given no reason.
That failed in both directions.

- An honest mount gives none of those signs if its kernel withholds its pages, or if it reaches the shard but nobody who takes its blocks. It lost its writes.
  `a_writer_that_answers_keeps_its_hold_and_those_who_wait_get_an_error_instead` is such a writer, and had to be changed for that commit. It is as it was again.
- A rogue only had to say that the store refuses its writes, or that it is in doubt, or to trickle an upload.

The simulator keeps two stories from the attempt: `a_writer_whose_link_is_too_thin_for_any_block_keeps_its_hold` and `a_writer_that_is_in_doubt_because_another_shard_is_away_keeps_its_hold`.

## A log that has just become slow
In the simulator's seed 51006864 with `--slow-store`, those who waited for a writer got `EIO` while that writer's own grant was waiting for the log, whose appends took 4 s. The canaries were prompt, as they can be on another store,
and the log's mean latency rises by only an eighth with each append. The age of the oldest append in flight now counts too. The test is `a_writer_is_not_late_while_the_log_is_slow_although_blocks_are_not`.
So does the age of a write of [the log's end](L19-older-heads.md), for which the writer's answers wait too (`a_writer_is_not_late_for_the_time_that_the_log_takes_to_confirm_a_change`).

## A writer that was cut off
In seed 92000010 a writer was cut off for nearly a write lease, and its first answer made it late at once, so that others got `EIO`. Its time now counts from that answer.
A thief that puts off its first answer gains up to a write lease, within the same sixteen. The test is `a_writer_that_was_cut_off_has_its_time_from_its_first_answer`.

## Random runs that allow no eviction
We ran 4,500 strained seeds with faults of up to four write leases, with links that are thin towards the client or with shards that no server can take, and failed any run that evicted a writer. One did, and that writer was paused.
A real mount that ran for 0.1 s in every 6, while another wanted its file, lost nothing. Reading found [L62](L62-evicted-where-it-had-never-been.md).

## The exact conditions in release 0.2.0
- A mount on a thin link keeps others waiting for its flush. It buffers only what it has lately flushed in a quarter of a write lease, but always 8 MiB. If it neither commits nor is uploading anything for a write lease
  while the store and the gateways are ready for it, or needs sixteen in all, their calls fail with `EIO` until it has flushed (L6). The writer loses nothing.
  Below about 2 Mbit/s, most flushes of a burst of small files come too late and are sent again, so the burst takes many times longer than the link would need. Below about 52 kbit/s, no block of over 64 KiB gets through a gateway or a server (H114).
