# H488: a first lookup that waits for a silent writer holds up its whole directory

**Open.** Found by the short run of `baton-check`, which it failed now and then.

## How it showed
A mount and a server are killed, and the store is full for 8 s. On the mount that takes the dead one's place, calls that need nothing of the dead mount wait until its holds expire.
In an earlier attempt, whose record was not kept, three opens took 12.3 to 12.7 s against a bound of 12 s. We take those for this bug, and cannot prove it. In a run that we kept, a rename took 8.9 s against 8 s.

The stall is far more common than the failure. The run's next faults usually begin just before it ends, and raise the bound. Judged without them, 8 of 17 runs that had passed have late calls.

## Cause
A lookup must answer with attributes, and those wait for a writer that has shown buffered writes. If the kernel has the inode, the mount soon answers with the name alone. If not, it has nothing to answer with.
The lookup then waits with its directory locked for sharing. A change there waits for that lock, and Linux puts later lookups behind the change. A rename between directories also holds the mount's one lock for those.

We first guessed that a takeover began the dead writer's lease again. The waits ended a write lease after the kill plus about the time for which the log was refused, as documented.

## What we did not do
- **Invent attributes with no timeout.** Linux uses a new inode's owner, mode and size without asking in a few places, so this would trade a wait for a wrong answer. We did not build it.
- **Have the shard send the stored attributes with the name, marked as old.** That looks right, and needs a new fact on the wire.

## Tests
The case `first_lookup_of_a_silent_writers_file_keeps_its_directory_locked` is expected to fail.

The judge reports such calls under this bug's name, and they fail no run (`judge/lookups.rs`). That holds only on the same mount, while its first call on the file waits for a silent writer's buffered writes, and for a path below that directory or a rename between directories. They must keep the bound of a call that waits for that writer.
A first form of the rule took any file that the silent mount had ever opened for writing. It excused a stall of all changes, which seems to have had another cause.
