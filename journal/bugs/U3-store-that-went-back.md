# U3: a store that had gone back was served

It is what [L19](L19-older-heads.md), [L5](L5-drill-joins-production.md) and [S10](S10-restored-revocations.md) had left. An independent reading of this journal found that L19's window lasts for as long as the data store takes no writes, and that all three proofs assume a server that remembers nothing.

## How it showed
Small files were synced while the anchor stood still, every server died, and older metadata was put back. It was served without those files. So was an image of a whole store, with its old revocations.

## Cause
Such a store has the same bytes as one whose servers stopped at that time.

## Fix
A server notes on its own disk the last record that it has appended to each log, and does not start on a store that lacks one which is not trimmed (`nodes/server/src/high_water.rs`). Heartbeats are records, so any copy that is a moment old is noticed.
The note goes by the file system's id, so `baton adopt` ends it. A server without a note, or without a disk for one, starts as before.

- *Confirming nothing before the anchor covers it* was [tried](L19-older-heads.md), and stops removals on a full data store. For flushes alone it would leave names, which are now promised too, and it does nothing for a store in one piece.
- *Waiting for a majority* does not help when all servers find the same copy, as after the rollback of a pool.
- *Having replies wait for the note* would close the last moment, and would let one slow local disk stall a shard.

## A corrupt anchor
A review of the design found that an anchor which could not be read counted as none. It now stops its shard's start, and says that deleting it gives up its protection.
We did the same for the note of a log's end, and took that out again: H113's two cases demand that a shard starts beside an unreadable one. So a corrupt `end/N` still counts as none, and then only the anchor and the servers' notes tell of a lost end. `so_does_a_corrupt_note_of_the_end` is expected to fail.

## Cost
A write of eight bytes for each append and a sync each second, on a thread of their own. Two reads for each noted log at a start. A server whose log has lost its end does not start at all until `adopt`; the others refuse that shard as before.

## What is left
Servers that all have empty disks, or disks that went back with the store, see what they would after an ordinary stop, and must serve (`metadata_put_back_under_servers_with_empty_disks`, which is expected to fail).
Nor does any server know of a credential that was revoked while all were stopped, or of the last second before its own machine lost power.

## Tests
The cases in `stores/high_water.py`, and three that were expected to fail: `server_that_finds_an_image_of_the_stores_disk`, `server_whose_usual_endpoint_leads_to_a_copy` and `whole_store_put_back_without_adopt`. The shard's `notes.rs`.
Three cases of other defences now give their servers empty disks, or the note would hide those.
