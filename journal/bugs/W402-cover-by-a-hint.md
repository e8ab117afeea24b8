# W402. An open file was covered by the lease of the wrong server

## How it showed
An independent test of the core found it. After nested moves a mount believed a file to be on another server than its own, and was then cut off from the true one. `sendfile` found the old end after another mount's append and `fsync`.

## Cause
A hold covers a file only while its shard hears from the client. The client took that shard from its map of owners, which is only a hint, and any shard renews a lease.

## Fix
A hold has a sponsor, as a cached home has: the link that last confirmed or adopted it. Only that link's lease covers the file. A reply that the news of a move has overtaken confirms nothing. A hold without a live sponsor is renewed.

After a broken link, an open file is therefore in doubt until its hold is renewed, and no longer just until the new link has a lease.

## A file that was refused a hold
Such a file says `Watching` by the hint, and asked for nothing that would correct it. It is now covered only while the hint names the shard that refused it. Otherwise it asks for a hold again, and is in doubt until the answer.
We showed this only in the story `a_file_whose_hold_was_refused_is_not_covered_by_a_shard_that_only_a_hint_names`, and not on a cluster.

## Tests
The case `wrong_hint_lets_a_cut_off_mount_serve_old_bytes`.
