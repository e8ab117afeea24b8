# L305: `import --replace` removed the old file before it had the new one

**Found by** an independent test of the operator's tools.

**How it showed.** With a volume over its quota, 97 of 100 small files were gone, and the command named one. After a kill, a large file was a stub.

**Cause.** The name was unlinked, and the create followed. Up to 128 jobs were between the two when the first error stopped all.

**Fix.** A replacement, and every file of over 16 KiB, is made under a private name that begins with `.baton-import-`, verified there, and published by one rename. That rename happens only if the real name still leads
to what the import saw. A directory takes a file's place by an exchange. A later import removes what is left of private names, once it has completed their directory. [L306](L306-second-import-overwrites-synced-work.md) has the rest.

**What it costs.** A replacement needs room for both files. A large file takes a lock and a rename more, and a small replacement a lookup. A repeated import lists each directory of the copy once.

**Tests.** `replacement_meets_a_quota` and `replacement_is_killed_and_its_source_shrinks` in `testing/cases/commands/imports.py`.
