# H488: a first lookup that waits for a silent writer holds up its whole directory

H225 is the same bug. Found by the short run of `baton-check`, which it failed now and then.

## How it showed
A mount and a server are killed, and the store is full for 8 s. On the mount that takes the dead one's place, calls that need nothing of the dead mount wait until its holds expire.
In an earlier attempt, whose record was not kept, three opens took 12.3 to 12.7 s against a bound of 12 s. We take those for this bug, and cannot prove it. In a run that we kept, a rename took 8.9 s against 8 s.

The stall is far more common than the failure. The run's next faults usually begin just before it ends, and raise the bound. Judged without them, 8 of 17 runs that had passed have late calls.

## Cause
A lookup must answer with attributes, and those wait for a writer that has shown buffered writes. If the kernel has the inode, the mount soon answers with the name alone. If not, it has nothing to answer with.
The lookup then waits with its directory locked for sharing. A change there waits for that lock, and Linux puts later lookups behind the change. A rename between directories also holds the mount's one lock for those.

We first guessed that a takeover began the dead writer's lease again. The waits ended a write lease after the kill plus about the time for which the log was refused, as documented.

## Fix
The rule is that **no request for which the kernel may hold a directory's lock waits for a file's writer.** `names/locked.rs` has it.

`Op::Describe` gives the inode as it was last committed. Its owner, mode, links and ACLs are right, since none of those is ever buffered. Its size is one that a lookup could have been told just before the buffered writes, and the kernel gets no timeout for it.

The same rule was broken in five more places, which we found by listing every request that comes under that lock:

- `link` asked for the file's attributes twice.
- Linux checks a user's right to link another's file after it has locked the new name's directory. That request looks like a `stat`, so after an eighth of a read lease the mount looks at the caller's system call.
- The ACL for such a check, and the checks of a sticky directory or a squashed root, asked for the whole inode.
- A lookup that needed the owner could not do with the name alone.
- A `create` that lost a race opened its rival's file under the lock. After half a read lease it now has the kernel start again.

## Options
- **Invent attributes with no timeout.** Linux uses a new inode's owner and mode without asking, so this would trade a wait for a wrong answer.
- **`Describe` for every lookup.** An open file's size is corrected by each answer, and kept writes lengthen it. We left those paths as they were, so a node that the kernel has is still asked for in full for 20 ms.
- **`Describe` only after 20 ms.** Every lookup at a slow server would have cost two requests. A first lookup now costs one, and no longer makes a live writer flush.

## What is left
A `chmod`, `write` or `truncate` that waits for a silent writer has the file's own lock. A removal of that file on the same mount waits for that lock with the directory locked (K62). A server of wire 19 or older makes lookups wait as before.

## Tests
The cases of `names/silent_writers.py`. The check's judge no longer excuses such waits.
