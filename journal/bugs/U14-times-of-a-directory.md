# U14: a directory's times lag

## How it showed
An independent reading of the documents found it among the limits. Two mounts took turns at `mkdir` in one directory. From the tenth on, the other showed the old mtime and link count, for up to a read lease.
So did a mount that had been paused for a moment. The times then moved by themselves, which `tar` takes for a change (the rest of W304). Python's imports go by a directory's mtime too.

## Cause
A change of a name waited 50 ms for those who cached the directory's times, and not at all for more than eight. A busy directory's times were not granted, and clients kept them all the same. [W8](W8-directory-mtime.md) had mended only syncs.

## Fix
**Times are shown only under a grant, or straight from the shard.**

- A change waits for the holders of `Cap::Times` as for any others. Times that keep being revoked are withheld, like any contended capability.
- A transaction revokes them when it prepares, and they are not granted while it hides a name. To wait at its end would hide names behind a silent reader.
- A client keeps a directory's inode without its times. `stat` then asks the shard, and whatever needs only the mode or the parent does not.
- The kernel gets no timeout for such attributes, so each path through the directory asks the mount. If the caller is seen to check a permission, it is answered from the client's cache. In any doubt the mount asks the shard.

`CatchUp` still revokes times from all who have the inode, since clients up to 0.2.1 show them without a grant.

## What failed
The first fix had clients cache no directory without its times. In an earlier attempt that was not kept, that made the render night ten times slower, since every path through a busy directory asked its shard.

## Cost
The first change in a directory waits up to a read lease for a silent mount that has walked through it. That mount's kernel would answer a `stat` by itself, so no fix can avoid this while attributes have timeouts.

`scripts/bench night --clients 16 --seconds 15 --warm-up 3 --software-files 200`, with debug builds: 30.9 requests to servers for each task before and after, and 442 requests of the kernel before and 466 after. The machine was too busy to compare times.

## Half a rename
While the store refused the last part of a rename between shards, the old name was gone and the new name's directory showed its old times. So it did after a rename that was answered with that part stuck on a damaged page.
A request for attributes did not say whether it was for a `stat`, and to fail them all would close every path through the directory. From wire 19 it does: `Op::Stat` waits and fails as a listing does, while a name is hidden.
The mount sends it unless the caller is seen to check a permission. So a `stat` of such a directory costs the rest of the transaction, and holds new ones back meanwhile.

We thought of marking the answer instead, as for a file whose links are changing. But the part's shard does not know after a takeover whether the rename has been answered, so it would have to mark every such answer, and older clients fail on that mark.
The case is `directory_shows_old_times_behind_a_rename_that_the_store_has_stopped`.

## What is left
U14 also names mappings that lag behind unsynced writes, which this does not touch. A case looked for that, and never showed it, in 2,000 writes a run. The manual allows that lag, so `mapping_lags_behind_a_busy_writers_sync` now checks that it ends at a sync.

## Tests
The cases in `names/times.py`, and the stories `a_directorys_sync_waits_for_whoever_may_show_its_old_times` and `a_rename_between_shards_hides_no_name_while_it_waits_for_a_reader_of_times`.
Two older set-ups had relied on the brief wait: `an_unlogged_verdict`, and `a_slow_change_holds_up_no_path_through_its_directory_whatever_is_revoked_there`. They reach the same states by other steps.

At first a mount asked for revoked times again only a read lease after its last request. `a_repeated_stat_failed_lookup_or_read_asks_no_server_even_after_a_move` then counted one request too many. It now asks at the next use.
