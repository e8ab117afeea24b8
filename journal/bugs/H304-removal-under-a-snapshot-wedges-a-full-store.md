# H304: a removal under a snapshot used up a full store's reserve

**Found by** an independent test of volumes and snapshots.

**How it showed.** The store was full, and somebody removed an old tree, or ran `chmod -R`. The disk went to 0 bytes. Then nothing could be removed, not even the snapshot.

**Cause.** Those operations counted as taking no room. Under a snapshot each keeps a copy of what it replaces, and frees nothing.

**Fix.** The store now also tells how much it can take before half of its reserve is gone, and each shard gets a share. On a full store, any change that would keep a version is refused with `ENOSPC` unless that fits.
The rule looks at the draft and not at the operation, also in a transaction. The other half is left for deleting snapshots and files, and `status` names snapshots in its advice.

**A bug of the fix.** In 2 runs of 20, `rm` was still refused just after `snapshot delete`. Shards heard of a deletion only in the next round of housekeeping. On a full store they now hear as soon as it is stored.

**What it costs.** On a full store, a snapshot may have to be deleted before the files that it has can be removed.

**Turned down.** To refuse every such change on a full store would fail a single `rm` for no reason. An allowance that each shard counts down begins afresh with every takeover.
Freeing removed files is not held up: it drops about as much as it keeps, but for a key for each block, and files that waited for it would stop all other removals.

**Test.** `tree_is_removed_under_a_snapshot`.
