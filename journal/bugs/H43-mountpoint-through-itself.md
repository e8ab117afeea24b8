# H43: a mount hung if its mountpoint's path led through it

## How it showed
`baton mount` was run in `/film`, with `../film` for its mountpoint. It hung, and so did every call on `/film`.

## Cause
The path was only made absolute, as `/film/../film`. The mount followed it again before it answered requests, and so waited for itself.

## Fix
Each `..` is resolved before mounting. A symbolic link whose own target leads through the mountpoint is not.

## Cost
None.

## Test
The case `mount_is_named_by_a_path_through_itself`.

## Attack
Mountpoints named `.`, `..`, `m/sub/..`, `../m/../m/` and `link/../m` were each mounted where Linux resolves them, and unmounted again. One through a missing directory failed at once.
