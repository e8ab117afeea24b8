# W402. An open file was covered by the lease of the wrong server

## How it showed
An independent test of the core found it. After nested moves a mount believed a file to be on another server than its own, and was then cut off from the true one. `sendfile` found the old end after another mount's append and `fsync`.

## Cause
A hold covers a file only while its shard hears from the client. The client took that shard from its map of owners, which is only a hint, and any shard renews a lease.
