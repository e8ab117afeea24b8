# W402. An open file was covered by the lease of the wrong server

## How it showed
An independent test of the core found it. After nested moves a mount believed a file to be on another server than its own, and was then cut off from the true one. `sendfile` found the old end after another mount's append and `fsync`.

## Cause
A hold covers a file only while its shard hears from the client. The client took that shard from its map of owners, which is only a hint, and any shard renews a lease.

## Fix
A hold has a sponsor, as a cached home has: the link that last confirmed or adopted it. Only that link's lease covers the file. A reply that the news of a move has overtaken confirms nothing. A hold without a live sponsor is renewed.

After a broken link, an open file is therefore in doubt until its hold is renewed, and no longer just until the new link has a lease.

## What is left
A file that has neither a capability nor a hold still says `Watching` by the hint. It asks for a hold at once, which corrects the hint, unless holds have been refused. That was not tried.

## Tests
The case `wrong_hint_lets_a_cut_off_mount_serve_old_bytes`.
