# U3: a store that had gone back was served

It is what [L19](L19-older-heads.md), [L5](L5-drill-joins-production.md) and [S10](S10-restored-revocations.md) had left. An independent reading of this journal found that L19's window lasts for as long as the data store takes no writes, and that all three proofs assume a server that remembers nothing.

## How it showed
Small files were synced while the anchor stood still, every server died, and older metadata was put back. It was served without those files. So was an image of a whole store, with its old revocations.

## Cause
Such a store has the same bytes as one whose servers stopped at that time.

## Fix
A server notes on its own disk the last record that it has appended to each log, and does not start on a store that lacks one which is not trimmed (`nodes/server/src/high_water/`). Heartbeats are records, so any copy that is a moment old is noticed.
The note goes by the file system's id, so `baton adopt` ends it.

- *Confirming nothing before the anchor covers it* was [tried](L19-older-heads.md), and stops removals on a full data store. For flushes alone it would leave names, which are now promised too, and it does nothing for a store in one piece.
- *Waiting for a majority* does not help when all servers find the same copy, as after the rollback of a pool.
- *Having replies wait for the note* would close the last moment, and would let one slow local disk stall a shard.

## A corrupt anchor
A review of the design found that an anchor which could not be read counted as none. It now stops its shard's start, and says that deleting it gives up its protection.
We did the same for the note of a log's end, and at first took that out again: H113's two cases demand that a shard starts beside an unreadable one. Now it stops every start but that on the machine of the claim's last owner, whose own note says as much. The others refuse before they claim, so that the last owner stays the last.

## Servers with empty disks
A server without a note used to start as any other, so all of this did nothing if every disk was empty. Now it waits until a running server has found its probe, or until the operator gives `--trust-store`.
Nobody can have a note of a store whose claims are all of an earlier generation, or that has just come whole to a new site, so those need neither. A store in one piece now records its new site too, or it would stay exempt for ever.
`baton up` fails at once where its servers would only wait for each other. It gives the flag by itself to a cluster that it last started before there were notes.

Independent tests of an earlier attempt, which was not kept, showed two things to avoid:
- A server whose own note was stale ignored a newer one beside it. All notes in the folder now count.
- No probe can be written to a full store, so no new machine could join. There it is enough that a server answers: the newcomer writes nothing before its probe has been written and looked for.

We found a third by reading. Notes went by the store's site, so `rm -r` and `cp -a` of a backup, or a pool that was made anew, escaped them. A server that has no note of a new site now goes by its own of the same URL.
That refused the drills in `procedures.rs`, which share a machine, a URL and a name with production. So a note whose server is still running does not count for another site.

## Cost
A write to the local disk for each append and for each heartbeat that brings news, and a sync each second, on a thread of their own. A few reads for each noted log at a start. A server whose own log has lost its end does not start at all until `adopt`.
A cluster that has lost every disk, or whose servers cannot write notes, needs `--trust-store`. So does one that is stopped whole for this upgrade.

## What is left
Disks that went back with the store, or the flag, leave a server nothing to tell by. So does a copy from before the first start of a generation, or one at a new site, under empty disks.
Nor does any server know of a credential that was revoked while all were stopped, or of the last second before its own machine lost power.

## Tests
The cases in `stores/high_water.py` and `stores/gone_back.py`, and three that were expected to fail: `server_that_finds_an_image_of_the_stores_disk`, `server_whose_usual_endpoint_leads_to_a_copy` and `whole_store_put_back_without_adopt`. The shard's `notes.rs`.
Three cases of other defences now give their servers empty disks and the flag, or the note would hide those.
