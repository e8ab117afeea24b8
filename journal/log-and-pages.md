# The log, checkpoints and directory pages

## The problem
Servers keep nothing locally, the store's conditional write is the only consensus, and a store write costs about 2 ms
and a millisecond of somebody's CPU. Takeover and moves must not depend on the number of files.

## The decision
**Edits say what a key now is.** The log holds no operations, only keys and values (`cores/shard/src/state.rs`).
They collect in a dirty map above the clean pages. This one choice removed several mechanisms of the starting design:

- Replay reads no page, so takeover time follows the length of the log alone.
- It does not matter which of an exporter's or a dead owner's page writes landed. The dirty keys give the same result
  over the old page and the new. So the bundle names no page versions.
- Clean pages are never edited, so they stay packed as they came from the store.
- A checkpoint is the state written out, and a bundle is a range of it. Nothing can be in one and forgotten in the other.

**A large directory is a head over immutable leaves.** Only the head is swapped, so a split needs no protocol. An
importer whose cached head has been overtaken finds a leaf missing and reads the head again.

**Fences are never trimmed.** A deposed owner must then meet the fence before it can acknowledge anything, for ever
(also with [appends overlapping](pipelined-log.md)). The alternative, SlateDB's check of a boundary after every put, adds a read to every commit. We pay
that read once per takeover instead, and keep one tiny object per takeover.

**A busy owner would win every race for the next position**, so a successor first swaps a claim, which the owner reads
four times a second or so. The claim is for progress, and to stop the old owner trimming. Safety is the fence's alone.

**Only what a reply read must be durable.** Holding every reply behind the current append is simpler, but would put a
store write into every cold lookup on a busy shard. Each dirty key carries a stamp instead. The price is that a
revocation can overtake a held reply, so the revocation strips the grant from it.

**Refusals are logged too.** Otherwise a client told `EEXIST` could have a stray copy of its request succeed later.

## Known edges
- When a removed directory's last key goes, its head is deleted, and with it the epoch that fences it. A deposed owner
  that was paused between checking its lease and issuing a write, for longer than a write lease, could put that head
  back. No name leads to it; only a process still standing in the removed directory could notice.
- Leaves written for a swap that then loses (a move or a takeover in mid-write) are not deleted.
