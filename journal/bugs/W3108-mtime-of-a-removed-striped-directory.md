# W3108: the mtime of a removed striped directory went back to its birth

**Found by** an independent test of striped directories.

Once a striped directory is removed, only its own inode changes. So that a program can still set its mtime, the merge left the stripes out after any change. But the own inode never has the times of the names' changes, so a plain `fchmod` took the mtime back.

Now only a change that sets the mtime raises the number by which the merge decides, and the ctime always counts the stripes. That needs no new field, and mends mounts of 0.3.0 too. It costs nothing.

`testing/cases/names/removed_stripes.py` fails on `48cf456b`.
