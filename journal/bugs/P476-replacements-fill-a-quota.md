# P476: `import --replace` filled a quota with its parts, and never completed

**Found by** an independent test of the fixes to `rm` and `import`.


**How it showed.** 20 files of 12 MiB were to be replaced under a quota of 300 MiB. Four imports failed, their parts kept 60 MiB, and a user's write got `EDQUOT`.

**Cause.** Since the fix of L305, the old file stays until the new one is whole. All parts were begun at once, so none could be finished.

**Fix.** The files that are replaced at once take at most half of the room that the volume had when the import began. A larger one is replaced alone. A replacement that meets the quota removes its part.

**What it costs.** One request for each import with `--replace`, and fewer files at once in a volume that is nearly full. A replacement that has met the quota starts from nothing the next time.

**Tests.** Those of P476 in `testing/cases/commands/imports.py`.
