# The log, checkpoints and directory pages

## The problem
Servers keep nothing locally, the store's conditional write is the only consensus, and a store write costs about 2 ms
and a millisecond of somebody's CPU. Takeover and moves must not depend on the number of files.

## The decision
**Edits say what a key now is.** The log holds no operations, only keys and values (`cores/shard/src/state/mod.rs`).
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

## A late write could bring a removed directory back
When a removed directory's last key goes, its head is deleted, and with it the epoch that fences it. We knew that a
late "create if absent" could then put the head back, and wrote that off: it would take a deposed server paused for
longer than a write lease, and no name would lead there. Both halves were too kind. Any first write of a head that
is slow in the store will do, after a crash, a move or a mere timeout. And a process standing in the removed directory
could rename a file into it, which lost the file. A story in the simulator (`pages.rs`) showed that on its first run.

| Option | Why not, or why |
|---|---|
| Never delete a head | Certain, but one object stays for every directory that ever was |
| Delete it after a day | Only a longer window, and age proves nothing |
| Keep it only if a write may be on its way | A successor cannot know that without a log record before each first write |
| **Create every head empty, and fill it by a swap** | A late create brings back nothing, and a late swap finds no version to match |

It costs one more small write in a directory's life, in the background. Two details matter. The swap is drafted afresh
once the create is answered, because its writer may have been deposed meanwhile. And a create whose outcome is unknown
is read back and never sent again: where a version is a hash of the content, a second copy would bring back the very
version that a late swap is waiting for. The story fails without that too.

What remains: the late create leaves an empty object for good. And the S3 backend repeats a failed request by itself,
so there both a repeat and a swap would have to land after the deletion, a write lease or more after they were sent.

## Leaves and checkpoints that never came to count
Leaves written for a swap that lost were never deleted. Nor were those replaced just before a crash, nor a checkpoint
whose writer died before claiming it. That gave no wrong answer, but nothing reclaimed them. The loser cannot delete
its own: "lost" may mean that it won unseen and a successor has built on it since.

So a leaf's name now says which write of its head first lists it. Once the head is past that write and does not list
the leaf, nothing ever can. The daily sweep decides that from the store alone (`leftovers.rs`), and judges a checkpoint
by its term in the same way. In the simulator it runs during the faults, and no unlisted leaf may be left at the end.
