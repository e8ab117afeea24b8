# H43: a mount hung if its mountpoint's path led through it

## How it showed
A tester of the mount found it. `baton mount` was run in `/film`, with `../film` for its mountpoint. It hung, and so did every call on `/film`.

## Cause
The path was only made absolute, as `/film/../film`. The mount followed it again before it answered requests, and so waited for itself.

## Fix
Each `..` and each symbolic link is resolved before mounting, once any dead mount has been cleared away. The first fix left links out, which we found by reading.

## Cost
None.

## Test
The cases `mount_is_named_by_a_path_through_itself` and `mount_is_named_by_a_link_through_itself`.

## Attack
Mountpoints named `.`, `..`, `m/sub/..`, `../m/../m/` and `link/../m` were each mounted where Linux resolves them, and unmounted again. One through a missing directory failed at once.

With `--background`, mountpoints named by `/proc/self/cwd` and by links that lead through the mount were mounted and unmounted rightly. A killed mount was replaced by way of a link, a link with a slash, a chain of links and a linked parent.
