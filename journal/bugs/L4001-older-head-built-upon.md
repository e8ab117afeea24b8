# L4001: a successor built on an older head whose leaves were gone

**Found by** an independent test of the core.

## How it showed
The head of a directory with leaves went back by one version, as Ceph's `mark_unfound_lost revert` makes it, and the shard started anew. The successor believed that head, blamed a leaf that had rightly been deleted, and then wrote other leaves on top of it. Putting the right head back no longer helped: 40 of 40 synced files gave `EIO`.

## The cause
A successor knew only the count of its checkpoint. It may build on a head that has gone back since then, because it has all later keys dirty. That holds only if such a head is whole, and replaced leaves were deleted as soon as the new head was written.

## The rule and the fix
No leaf goes while a head that lists it could still be believed. `SpentLeaves` logs the new head's count, by an edit that every level has, and deletes the leaves once that is durable. A successor then refuses the older head and names it, and the documented remedy works.

## Options that lost
- **Keeping the leaves until the next checkpoint.** The older head would then heal by itself, but a busy directory would keep many copies of each leaf, and a full store could not make room.
- **Writing nothing to a head that lists a missing leaf.** A turn reads only the leaves that it changes, so it can build on the head before it knows. One lost leaf would also keep the whole directory dirty.

## Cost, and what is left
One small edit for each write of a head with leaves, and old leaves stay for one drain more. They count against the room that write-back may use.

Two windows stay, each of which needs a second fault at the same moment. While the store refuses the log, the leaves go at once, since the log may be waiting for their room. And after a crash between the head's write and the edit, the sweep deletes them.

## Test
`testing/cases/stores/older_heads.py` fails on `48cf456b`.
