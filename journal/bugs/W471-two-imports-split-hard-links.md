# W471: two imports at once split hard links

**Found by** an independent test of the fixes to `rm` and `import`.


**How it showed.** Up to two thirds of 1,500 pairs became separate files. Later imports failed on them, unless they had `--replace`.

**Cause.** Each import made a copy under the name that it met first. Since the fix of L306, no import joins two copies unasked.

**Fix.** Before it first copies a file that has several names, an import locks an empty part in its top directory, and only then surveys what is there. It keeps the lock to its end. If its client expires, it locks and surveys anew.
A directory cannot be locked itself. Imports with different tops do not take turns, even if one lies in the other; a split is then still reported, and `--replace` mends it.

**What it costs.** After a kill, the next import waits up to a write lease. If a live one keeps the lock for longer, the other reports the hard links that it could not copy, and must be run again.

**Test.** `two_imports_meet_different_names_of_a_file`.
