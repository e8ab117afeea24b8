# Mirrors that are whole

## The problem
Independent tests of 0.3.0 found seven ways in which a backup lacked something after a run that had exited with 0. Each run judged itself by what it had just done. Also, a mirror could only grow at its newest end, so what it had once missed it could never get.

## The verdict
A run now ends by asking the head, and reads no old object for that. `Head::owed` says which snapshots of the source the schedule keeps and the mirror lacks. What is left of those is noted in the head, so `Head::shortfalls` needs no source, and `restore --verify` gives the same answer as the run.

## Mending a snapshot
Garbage is cheap to find because an object lives in one unbroken run of trees. A mend must keep that true.

| Option | Why not |
|---|---|
| Patch the old tree where it is | Its new objects are of a later batch than the next tree's, which both the sweep and `--verify` rule out |
| Append a patched old tree | It shares objects with trees that are not its neighbours |
| Let `restore` take the bytes from a later snapshot | It helps only if the file has not changed, and ties the expiry of one snapshot to another |
| Only go on failing | The volume has the file, and the backup never gets it |
| Copy it again at the end of the chain, and drop the first copy | Chosen at first, and wrong. The next snapshot is made from the old one, and reads and stores again all that is newer (H4532, P4533) |
| **Copy it again as a fork** | Chosen. It takes a walk of one snapshot, and stores only what was lost |

So the snapshots are no longer copied in order of age. Times alone cannot give that order, since a clock may go back, and eras alone cannot, since a restored file system uses them again. A snapshot counts as older than one that was copied before it only if both say so.
The source may have lost another block since the first copy. So the second replaces it only if it lacks nothing that the first has.

## Forks
A snapshot that is copied after a newer one is made from a tree of the chain, its stem, and nothing is made from it. The stem of a mend is the first copy, and that of any other is the next newer snapshot. The stem stays in the chain until its forks have gone, so the run of trees is never broken and the sweep has not changed.
The cost is that a fork keeps its stem's objects. For a mend those are nearly its own. For a snapshot that was passed over they are those of one more snapshot.

| Option | Why not |
|---|---|
| A late copy that shares nothing | One lost block would cost the room of the whole volume |
| Let the sweep ask every other tree | Its cost would grow with the number of snapshots |
| Put the late copy before the oldest | It stores again all that is newer than the oldest |

## Where the notes are
Holds and what an operator has given up must change in the same swap as the snapshots, so an object beside the head would not do. Spare values of old fields would hide them from 0.3.0, which would then drop what is held.
They follow the head in a version 3, which is written only while there are notes or the chain is out of order. A mirror that has had no trouble stays at version 1 or 2.

## What is left
A source that has gone back without an adoption is noticed only by an era that it uses again, or by a snapshot of the mirror's own that has come back (L4529). If it has neither at the next run, nothing is held.
