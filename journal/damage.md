# Damage: telling a lost object from one that should not be there

## The problem
A missing `dir/` object was read as an empty directory, because that is also what a new directory and a removed one look like.
Deleting one such object from a real store showed the cost: an open file read as zeros, a `mkdir` took the id of a live
directory, and `gc` deleted the blocks. A corrupt one was noticed, but appends to its files went on being acknowledged,
since they touch only keys that are dirty already, until 48 MiB of them stopped the whole shard.

Going through the other objects found more of the same kind, by reading:

| Object | What its loss did | Now |
|---|---|---|
| A head | As above. The sweep also deleted all its leaves | An error. Leaves go only if the shard says that the directory is dead |
| A leaf | Stopped the write-back of its sound neighbours | They are written around it |
| `roster` | Was taken for empty, so a server could be given another's shard | Written by `format`; its loss is an error |
| `superblock` | The advice was to format again | `format` refuses |
| The end of a log, or a long run of records | Replay stopped there, and served | Refused, by the anchor |
| A claim together with its log | Looked like a new shard | Refused, by the anchor |
| A claim from before the first checkpoint, put back | Replayed a trimmed log, and served an empty state | Refused, by the anchor |
| A claim, under its running shard | Unreported, until the next checkpoint stopped the shard | Reported. The shard serves on, and does not trim |

## Evidence for an absent head
These were weighed on paper. Only the last was built.

| Design | Why not |
|---|---|
| Call every missing head an error | Right for names, but the collector could never free what a crashed client left in a removed directory, and every stale handle would be reported as damage |
| Never delete a head: leave a tombstone | One object for ever for each directory that a farm has ever made |
| Write the head during `mkdir` | A second write to the store in every `mkdir`, and it says nothing about removal |
| Record each head's version in its parent | It would catch an older copy too. But every write-back would dirty the parent, and so on up to the root, across shards |
| **A dirty key for the beginning and the end, and a key in the parent between** | Chosen |

`Key::AllDirty` says that a directory's dirty keys are all that it holds. It is logged by `mkdir`, and again before an empty
head is deleted. Being an ordinary dirty key, it follows checkpoints and moves with no further code. A replay may bring it back after
the head was written, which is harmless: all the other keys since the directory's birth come back with it. `Key::Child`, in the
birthplace, covers the time between. The cost is two more keys in the record of a `mkdir`, and 20 bytes of page for each subdirectory.
It also replaced a flag that kept the heads above very deep directories for ever.

A move can part a dead directory from its birthplace, so the exporter reads its head first and logs the evidence.
**What I missed:** if the parent is damaged at that moment, nobody knows whether the directory is dead, and once it has moved
nobody ever will. The simulator found that in its first 500 seeds with damage (seed 308). Such a directory now stays where it is.

## An older head
A head that was put back from a backup, or served by a stale replica, has a sound checksum. It was believed, so newer names vanished, `mkdir` took
the id of a live directory, and the collector deleted the newer files' blocks. Only something outside the head can tell. These were weighed on paper.

| Design | Why not |
|---|---|
| The parent's `Key::Child` holds the head's count of writes | Every write-back dirties all ancestors in turn. A cold read of a directory needs its ancestors one after another, just when a takeover is short of time. The top of a subtree has its parent on another shard |
| The shard's state lists the heads that it wrote last | It is bounded, so it forgets within hours, and it lengthens every checkpoint and move |
| Only keep the collector from deleting | It cannot tell a block that was never committed from one whose extent has vanished, and the wrong answers would stay |
| **Each head has an anchor, as each log has** | Chosen |

The anchor is read beside the head, so a cold directory costs two requests but still one round trip, and leaves cost nothing more. It is written after the head, and
nothing waits for that. A head's first write needs none, since the only older version is blank, so a directory that is filled within ten seconds and then left alone has no anchor.
Each later write-back costs one more write of a few bytes.

**What I missed,** and the simulator found: a crash between deleting a head and its anchor left the anchor behind, so the sweep now looks at anchors too. And a head that is lost
while a replay still has all of its keys is made again, which began its count afresh, so that its own anchor condemned it (11 of about 1,700 seeds with damage). It now counts on.

The previous owner may write both between our two reads. So a head is condemned only when a second read finds it still behind.

## A lost fence
A server that was frozen through a takeover used to be stopped only by the fence, or by its next look at the claim. If the store had lost the fence, its append won, and
it could give out a name that its successor had given out too. Now an append that ends outside the shard's own leases counts only once the claim has been read again. A healthy shard is
never outside them, so this costs one read, after a stall of the store that has lasted for a read lease.

## Dirty keys that cannot be written
They were acknowledged, so they stay in the log and its checkpoints, and move with their directory. They no longer count toward the
limit at which changes wait, and further changes to a damaged page are refused. Rewriting the head from the cache would often heal it,
and was rejected: a deposed owner could bring back a directory that its successor had removed.

## A copy of the metadata
A copy has the original's identity, so the identity in `data/owner` did not stop it. Guarding each of the places that delete blocks
would leave the copy serving, and handing out the same inode numbers as the original. So a copy does not start at all.

- **At another URL**, nothing in its contents need differ, so `data/owner` names the place of the metadata.
- **At the same URL**, only its age differs. Each shard notes its log's position in the data store, in an *anchor*, and a replay that
  ends short of it is refused. Nothing waits for that write. It costs each shard one small write a second, or four while it is
  changing things. A takeover reads it beside the claim, in the same round trip.

A swap of the anchor before each deletion would close the last quarter of a second, but would make freeing room depend on a write
to a data store that is full. The anchor turned out to be the evidence that lost log records had lacked, too.

What remains is in [the known limits](../docs/limits.md).
