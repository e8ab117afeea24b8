# L304: `baton rm` and `import` acted on another directory, volume or file system

**Found by** independent tests of the operator's tools and of a studio's work.

**How it showed.** `baton rm MOUNT/shared/textures` in a container removed `/shared/textures` of another volume, or of another cluster. A path on a local disk inside a mount removed the
shared files that the disk hid. After `current` had been renamed to `v1`, a path through a bind mount or a working directory removed the files of the new `current`. A read-only bind mount
protected nothing, and `rm` went on emptying a directory that had been moved out of its tree. The exit status was always 0.

**Cause.** A path was turned into another path by text alone: from `/proc/self/mountinfo` without its foreign mounts, from `getcwd`, and from notes in `/run`, whose absence meant "no volume, and any cluster".
Linux's names for a directory stay old until somebody looks it up by its new one.

**Fix.** `Object::find` decides for every command, which then goes by the id.
- `Landing` walks the path by descriptors until the rest can only mean to Linux what it means to the servers: no `..` is left, and the mount has no other inside it.
- Linux gives that place's inode number and the generation of its file handle with no request to the mount. The generation has 32 bits of the file system's id. That of a mount's root was zero, and now has the id and the volume.
- Old names and notes only say where to look. What the servers have there must have that identity, or the command refuses. A mount checks the same for `baton losses`.
- A link that the servers meet goes back to Linux, since it may leave a bind mount or a volume.
- `rm` and `import` refuse a read-only mount, and a tree of which another mount hides a part.
- Before each removal `rm` checks every name from its top down to that directory, and reports one that has left.

**What it costs.** A path with `..`, or in a mount that has another inside it, needs that mount's answer, and fails after 30 s without one. A bind mount whose directory has been renamed is refused until
this machine has seen the new name. So is the very root of a mount of an older release. `baton:/PATH` always works. A file handle of a mount's root that was taken before the upgrade is stale.

**Removals under way.** At first, those that `rm` had asked for were still made after a move. Now it acknowledges the revocation of a name only when its removals below that name have ended, so the rename waits for them.
In ten races on a debug build, one changed six directories after the rename had returned. With the wait none of ten did, and the slowest rename took 0.23 s.

**Frozen and contended.** A rename waits for a read lease at most, and not at all for a name that is too contended to be leased. So an `rm` that was frozen or cut off still made the removals that it had asked for, and so did `import --replace`.
Each such change [carries the end of its lease](../rules-for-the-tools.md#a-removal-carries-the-lease-that-justified-it), and waits where it gets none.

**A bug of the fix.** `rm` at first looked at each ancestor every time, and took over 70 s for 6,000 levels in place of 12. It now keeps one lease for a whole chain of names, which any revocation ends.

**Turned down.** Asking the mount, by an extended attribute, finds a renamed directory too, but `baton caps` is needed just when the mount is stuck. The root's cached inode number is made up
until the first `stat`, so it would have taken a volume for the root. Holding back a revocation until all of `rm`'s requests have ended makes them and the rename wait for each other.

**Tests.** `testing/cases/commands/paths.py` and `moved_trees.py`, and the test in `trees/under_way.rs`.
