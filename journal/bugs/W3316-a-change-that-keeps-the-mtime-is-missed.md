# W3316: a copy missed a change that kept the mtime

## How it showed
In an independent test of backups, a program patched a large file and put its mtime back. `clone` succeeded with the old beginning and the new end. `import` had the same flaw.

## Cause
A version was a size and an mtime, and a writer can set the latter.

## The rule and the fix
A file is whole only if something that no writer can set has stayed the same. A version now has a stamp: the inode's `data_version` for a clone, and the ctime for an import.

A ctime also moves with a `chmod` or a new link, and on a batonfs mount when an earlier write is committed. To fail for that would have broken an import right after a `cp`. So if only the ctime has moved, the import looks at the file afresh, up to twice, and compares what its draft has with the source again.

## Cost
A file that is touched in that way is read again.

## Test
The case `source_is_patched_and_keeps_its_mtime`.
