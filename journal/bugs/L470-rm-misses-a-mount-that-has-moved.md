# L470: `rm` removed what an inner mount hid, once a directory above it had been renamed

**Found by** an independent test of the fixes to `rm` and `import`.


**How it showed.** One machine had a local disk, or a read-only bind mount, on `current/cache`. Another renamed `current`. `baton rm` of the new name, or of a directory above it, removed the shared files under the inner mount.

**Cause.** The fix of L304 compared the path with the names in the mount table. Linux learns of another machine's rename only when it looks up the new name.

**Fix.** If any mount lies in the path's mount, `rm` and `import` have Linux look up every directory of the tree, and read the table after that. They refuse if that fails, or takes over 20 s.

The first attempt still lost the files after a move to a new parent, because there the lookup itself detaches the inner mount, as that of any program would. So they also refuse if an inner mount has gone meanwhile.
It stays gone, and the same command, given again, finds nothing in its way. By then the path does lead to those files, for every program, and Linux keeps no trace of the mount.
Asking the servers beforehand whether each inner mount's old path still exists was not built: it misses a path that has been made anew, and refuses unrelated trees.

**What it costs.** On a machine with an inner mount, a walk of the tree through the mount. A tree that is too large or deep for it, or that the user cannot list, must be named as `baton:/PATH`.

**Turned down.** Reading the table after the path alone misses a rename deeper in the tree. Looking up the inner mount's old name can make Linux detach it. Refusing whenever there is an inner mount refuses trees that have none.

**Tests.** Those of L470 in `testing/cases/commands/paths.py`, where `rm_is_repeated_after_its_lookup_has_detached_a_mount` checks the second run against the manual.
