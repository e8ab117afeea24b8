# Identity: ids that are paths in the birth tree

## The problem
A request must find its owner with no I/O, a move must take a whole tree of unknown size in one step, and a rename
must not be able to race with a move. CephFS routes by path, and pays with replicated ancestors and with freezes that
can deadlock against renames.

## The decision
An id is the id of the directory in which the thing was created, plus one number, and never changes
(`protocol/src/id.rs`). Each step is a LEB128 number. That code is prefix-free, so "is under" is a comparison of
bytes, and in any ordered map a subtree is one contiguous range. Splitting a subtree off the shard's state is then the
same few lines for dirty keys, holds, orphans, transactions and readers.

An id is 32 bytes and `Copy`, so it is never allocated.

## Options that were weighed, on paper only
- **Number every step by its inode number.** No counter per directory is needed. But with 2 billion files a step takes
  6 bytes, and only three or four levels would fit. Rejected for directories, which count their own subdirectories and
  usually need 1 or 2 bytes a level. Chosen for files: they are leaves, and a create then touches no counter.
- **A directory's inode in its parent's pages**, as the starting design has it. Then the inode of a subtree's root would
  be routed to one shard and stored by another, and every create in that root would span shards to set its mtime. So a
  directory's inode is in its own pages. The price is one page read per subdirectory for a cold `ls -l`.
- **Unbounded depth.** Past 22 bytes (11 to 22 levels) whatever is created is born directly in the deepest directory
  that still fits, numbered by its inode number. Such directories work as any other, but move only with that ancestor.

## Names are filed by hash alone
A name's key is 63 bits of its hash. That is also its `readdir` cookie, so a listing resumes exactly across splits,
moves and takeovers, and keys and capabilities have a fixed size. Two names with one hash cannot share a directory: the
second is refused with a clear error. In a directory of a million names that has a chance of about 1 in 18 million. The
hash is not keyed, so someone who may write to a directory can block a name there, as they could by creating it.

## Renames that could make a cycle
The starting design takes one cluster-wide lock. We take none. The client sends the parent of each directory from the
two ends up to their common ancestor, and each of those becomes a `Verify` step that holds that link still until the
rename commits. If the moved directory is not on the target's chain, and neither chain can change, there is no cycle.
The usual rename, inside one shot, stays a single step on one shard, and no lock can be stranded on a dead one.

## What it costs
What was renamed into a shot was born elsewhere, and stays with its birthplace's owner. Unlinking or renaming it may
then span shards: about seven log appends one after another, instead of one.
