# P472: some parts of a killed import stayed for good

**Found by** an independent test of the fixes to `rm` and `import`.


**How it showed.** An import was killed, and its source changed. After two imports had succeeded, a dozen `.baton-import-*.part` files were still there.

**Cause.** Since the fix of L305, a part got its mode just before its real name. But a part with a mode is taken for one that somebody has made their own.

**Fix.** A verified part first takes a spare name, then its attributes, then its real name. Spare names are always swept.

**What it costs.** One more rename for each file of over 16 KiB. A file that is caught between the two renames is copied again.

**Turned down.** Sweeping every part would remove one that somebody has adopted.

**Test.** `import_is_killed_before_a_rename_and_its_source_changes`.
