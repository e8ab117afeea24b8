# L475: `import --replace` replaced files that had been moved out of its tree

**Found by** an independent test of the fixes to `rm` and `import`.


**How it showed.** A subdirectory was renamed to `/archive` during an import. After the rename had returned, most of its 10,000 files were replaced, and the import succeeded.

**Cause.** An import went by a directory's id, and never looked at its name again.

**Fix.** Just before it replaces an old file or changes its attributes, it looks up the names from its top down to the directory. If one has changed, the file stays and is reported.
As with `rm`, each job may have one change under way. Names that are missing may still be added to a directory that has moved, as `cp` would add them, and the directory still gets its attributes.

**What it costs.** Two lookups for each level above a replaced file, nearly always from the cache.

**Turned down.** `rm` keeps one lease on the whole chain, by acting as its client's upper cache. That also changes how a client writes.

**Test.** `directory_is_moved_away_while_its_files_are_replaced`.
