# The waits that end by a timer

W3501 was a wait that ran out and answered as if it had succeeded. We then read every use of a lease's intervals in the shard outside its log, and every `timeout`, `sleep` in a `select` and `elapsed` in the client library, the mount, the deputy and the watchdog.
This is by reading, but for the rows that name a bug.

## Mended

| Wait | What it did | Now |
|---|---|---|
| Shard: `CatchUp` and `Warn`, *R* | Passed a mount that was still dropping (W3501), or silent with many pages (W3502) | `Callbacks::may_pass` |
| Shard: an eviction | Ended a reader's hold at once | A tethered one lasts for its lease |
| Mount: a revocation's drop, 50 ms | Was acknowledged with the pages behind a fetch still there | It goes around the fetch |
| Mount: a warning's drop | Could stop at a later fetch until the shard gave up | The same |
| Mount: a catch-up that fails or takes long | Was answered, or passed, with the pages there | It shuts the gate and drops them first |
| Mount: the check of unleased pages, 150 ms | Began a cut-off mount's drop as its lease ended | The deputy is told to begin earlier |
| Mount: its end | Gave its holds up with any number of pages left for the watchdog | It first drops what a read lease is too short for |
| Deputy: a lead of *R*/8 | Was the same for any number of pages (W3502) | It grows with them |
| Library: a truncate's `CatchUp` | Its failure was ignored | The truncate fails |
| Watchdog: write-backs, 2 s, and the next mount's wait for it, 3 s | Refused whole files when it was only slow (W1302) | Only being stuck counts, and the wait is 30 s |

## Sound, since the other side has stopped by then

| Wait | Why |
|---|---|
| Shard: a revocation, and a directory's old times, until the holder's lease ends | Names and attributes have timeouts within that lease, which the deputy enforces. Pages are left to the `CatchUp` that follows |
| Shard: a successor's grace, a resignation, a move's leases | They wait out the same leases. Tethers are in the log |
| Shard: a silent writer, for readers | Its mark says whether it has anything, and then readers wait for its hold |
| Shard: a hold's expiry, an idle grant's lapse, a defaulter's eviction | Later flushes are refused, and the loss is recorded |
| Shard: a watcher without a hold, *R* after its `Watching` | Its cover ends sooner |
| Shard: an orphan's life | A later use gets `ESTALE` |
| Library: an open's wait for its hold, *R*/2 | `Watching` binds writers meanwhile |
| Mount: the pause after an abort, *R* | The watchdog kills the mappers |

## Sound, since the timer leads to an error, a doubt that is told, or more work

| Where | Waits |
|---|---|
| Shard | Transactions, snapshots and their freezes, offers and moves, and reads while the store refuses all fail or are tried again. A snapshot counts a silent writer in `unflushed`, and a late census says that it is not exact. Turns for locks and renames, notices, and bulk work only change an order |
| Library | A late pack or disk cache is read elsewhere. `recorded_losses` names its gap. The records at a shutdown do not change its error. The flush before a crowd's `CatchUp` only saves a round |
| Mount, sizes | `look_for_mark`, `outwait_late_answer`, `let_mappings_reach`, `until_cut`, `hold_size`, `forestall_cut` and a fetch's corrections keep the doubt, and a fetch then fails or reads again. `rule_out_old_sizes` and `check_right_for_both` refuse the write |
| Mount, writes | `take_turn`, `let_others_go_first` and a long append's turn only give way. A take-back never gives up, and a sync's wait for write-backs ends only with the store's error. The stores that a neighbour's expiry misses are reported lost |
| Mount, names | A slow lookup is answered with attributes that Linux ignores, or fails with `ESTALE`. So does a walk at a gate whose thread cannot be seen. `show_mode` goes on until it has succeeded |
| Mount, others | A caller's memory that cannot be read fails the call. A lock whose release is slow is still refused. An heir whose watchdog does not start fails |

## Left, and known

| Wait | What it can do |
|---|---|
| A directory's `CatchUp`, *R* at the shard and in the mount, and the 100 ms and second try of a move | `getcwd` can give the old path (W9). To wait longer for a mount that talks would not help, since its move may be waiting for the renamer |
| `show_owner`, and `show_other_links` after 2 s | Linux can refuse a new owner (S3) or a `link`. Neither lets anything through |
| The shard's last word on a mount's pages, at *R* or *W* | It rests on the deputy's having run (W22, W90) |
