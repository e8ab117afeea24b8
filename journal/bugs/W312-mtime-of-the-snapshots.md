# W312: the mtime of `.snapshot` differs between mounts, and stands still

## How it showed
It went back from one mount to the next, and did not move with a new snapshot. An independent test of a studio's daily work found it.

## Cause
`SnapshotTree::entrance` took the time of each mount's first lookup.

## Fix
The time follows from the list: that of the newest snapshot, and a nanosecond for each place that is free. So all mounts agree, and it rises with each new snapshot and each deletion of an older one.

## Cost
Linux may not cache those attributes, so each path through `.snapshot` also asks for the list.

## What is left
Deleting the newest snapshot takes the time back, and with none it is 1970. Only a stored time of the catalog's last change would mend that. The present time differs with each mount's clock.

## Tests
The cases of W312 in `snapshots/catalogs.py`. `mtime_of_the_list_of_snapshots_goes_back` is expected to fail.
