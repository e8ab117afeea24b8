# L306: a second import overwrote what had been synced, or left wrong bytes

**Found by** an independent test of the operator's tools. The part about hard links came from reading.

**How it showed.** Without `--replace`, an import unlinked a file that had been saved over its leftover. The slower of two imports overwrote an edit that was made after the other had succeeded.
An import that went on in a leftover kept somebody else's bytes where the source had a hole. All exited with 0.

**Cause.** An unfinished copy had the real name, and a mark that named no owner. The mark was read once, and believed for ever.

**Fix.** The marks are gone. A large file is copied into a *part*, whose private name is a hash of the real one.
- Whoever writes, renames or removes a part has an exclusive lock on it, and has looked at its name again since. All that is one call of the client, so an import that has expired can do none of it.
- A later import compares the part with the source, holes included, cuts it at the first difference, and goes on from there. A part that somebody has given a mode or another name is left alone.
- Without `--replace` the rename replaces nothing. If the name has been taken meanwhile, it is judged afresh.
- One path had replaced files unasked: a missing name of a hard-linked file got a new copy, and the file's other names were then made links to that, from under their writers. Now a survey finds the old copy,
  its bytes are compared, and the missing name joins it. Two separate files that should be one are reported, and only `--replace` joins them.

**What it costs.** To go on, an import reads what is there already, on both sides. After a kill it waits up to a write lease for the dead one's lock, and it reports a file whose lock a live one keeps for longer.
An import that meets a new hard link walks the existing copy once more.

**Turned down.** A random name for each attempt needs no lock, but cannot go on. Taking a part over by renaming it does not stop its old writer, who goes by the inode.

**Tests.** Those of L306 in `testing/cases/commands/imports.py`, and `an_import_that_was_stopped_goes_on_and_replaces_nobodys_work_unasked`.
