# W22. A frozen mount shows replaced bytes

## How it showed
A mount's process was stopped. Another mount replaced a page and synced it, and a mapping and `sendfile` on the first still gave the old bytes.

## Cause
Linux serves those from its page cache and consults no timeout. A sync passes a reader that has been silent for a read lease.

## Fix
None is in the tree. A trial in which fanotify made every read ask mended the calls and not the mappings. It also made `cp` of a growing log fail, and cached reads a hundred times slower.
Still to try: the watchdog could drop the pages of a mount that has stopped.

## Tests
The cases `mapping_on_a_frozen_mount_shows_replaced_bytes` and `sendfile_on_a_frozen_mount_sends_replaced_bytes`, which are expected to fail.
