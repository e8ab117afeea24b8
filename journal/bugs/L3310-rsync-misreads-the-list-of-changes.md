# L3310 and W3307: `rsync` misread the list of `changes --null`

## How it showed
Two independent tests followed the recipe. All below a top-level name that begins with `#` or `;` was left out of the copy (L3310, L3601). Any change of the top had all files there copied again, and parted from their other names (W3307, W3609). The top's mtime could be wrong.

## Cause
`rsync --files-from` takes such a line for a comment, even with `--from0`, and takes `.` for all that is in the top.

## The rule
Each entry of the list means one path to its reader.

## Fix
Every path begins with `./`, and the top is not listed. With that prefix `rsync` also gives the top its attributes, which mends the mtime. If nothing but the top has changed, one directory in it is listed. If it has none, all names of its files are in it, and it is listed itself.

## Options
We tried `./`, `./.`, `.//`, `/` and `d/..` for the top, and `rsync` expands them all. A second `rsync` in the recipe would work, but scripts that follow the older recipe would lose the top's attributes. A missing name would do as well, but `--delete-missing-args` removes it from the copy.

## Cost
A program that compares the paths with others must allow for the prefix.

## Test
`l3310_w3307_each_kind_of_backup_follows_changes_under_odd_names` in `testing/cluster/tests/recipes.rs`.
