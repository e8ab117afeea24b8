# W4422, W4423 and P4424: three things that a copy did not say

Independent tests of backups and of stripes, and a newcomer's, noted these in passing. Each has a case in `testing/cases/commands/true_copies.py`, and no fix costs anything.

## W4422: `.snapshot` was left out of a volume's top, with status 0
That name is reserved there. On another filer it has the filer's own snapshots, so `import` still leaves it out and succeeds, and its JSON now says so. In a tree of batonfs it has somebody's files, so it is now a name that has failed, unless `--exclude` names it.

## W4423: the failure of a lone file named a path that did not exist
A lone file is shown to the walk as a directory that has only the target's name, and the message joined that name to the source's directory. The walk now has the file's own path.

## P4424: an import made a show that can never be backed up
The examples imported to `/moana` without making a volume, and a directory cannot become one. The examples now make it. A copy of a tree into no volume says so before it begins, or with `--json` among its `warnings`.
A refusal would be safer, but programs that follow the manual of release 0.3.0 import in that way and expect success.
