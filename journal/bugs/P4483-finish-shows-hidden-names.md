# P4483: `--only finish` shows an import's hidden names

**Found by** a newcomer's trial.

**How it showed.** Each large file gave two events for `.baton-import-…` before its own, so a watcher looked for files that were gone. Also, `--only 'remove, create'` was refused for its space.

**Cause.** An import writes and renames its copies under private names, and those are events like any other.

**Rule.** `finish` shows only names that a pipeline can use.

**Fix.** `finish` leaves out what ends at such a name. The rename to the real name is shown, and the other filters still show all. The words of `--only` are trimmed.

**Test.** `finish_shows_an_imported_file_by_its_real_name_alone`.
