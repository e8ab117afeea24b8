# U14: a directory's times lag

## How it showed
An independent reading of the documents found it among the limits. Two mounts took turns at `mkdir` in one directory. From the tenth on, the other showed the old mtime and link count, for up to a read lease.
So did a mount that had been paused for a moment. The times then moved by themselves, which `tar` takes for a change (the rest of W304). Python's imports go by a directory's mtime too.

## Cause
A change of a name waited 50 ms for those who cached the directory's times, and not at all for more than eight. A busy directory's times were not granted, and clients kept them all the same. [W8](W8-directory-mtime.md) had mended only syncs.

## A fix that has been tried
The bug is open. We had `Caps::clear` wait for the times as for anything else, and had clients cache none without a grant. The three cases then passed in four runs of four.
The rest of the tests have not been run with both halves, and many of them freeze a mount, so the fix is not in yet.

## What it would cost
The first change in a directory waits up to a read lease for a silent mount that has walked through it. While several mounts fill a directory, every path through it asks its shard. Neither has been measured.

## What it would leave
A rename between shards is answered before its last part is done if that part's shard cannot write. Its names are hidden meanwhile, but that directory shows its old times.
U14 also names mappings that lag behind unsynced writes, which this does not touch.

## Tests
The cases in `names/times.py` are expected to fail.
