# P648: `import --replace --checksum` stopped at a file that had lost a block

**Found by** an independent test of the operator's tools.

**Cause.** The failed read of the old copy passed for a store that refuses everything.

**Fix.** An old copy, or a part, that the store cannot give counts as different. So a passing failure can have a sound file replaced by its equal.

**Test.** `import_replaces_a_file_that_has_lost_a_block`.
