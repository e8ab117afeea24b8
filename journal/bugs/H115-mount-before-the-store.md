# H115. After a cold start, a mount did not wait for the store

## How it showed
A tester of the operator's tools found it, on RADOS. While the servers waited for Ceph, a mount ended at once with "no server answers". A line in fstab is not tried again, so the machine stayed without it.

## Cause
A server listened only once it had opened the store, so the mount could not tell it from a wrong address.

## Fix
A server whose store takes over half a second to open listens early, and answers one question: whether it is waiting (`io/net/src/waiting.rs`). A mount that finds no server asks that, and waits for as long as one says yes.

A server's machine may itself boot later than the mount's, and nothing tells that from a wrong address. So a mount keeps trying for `--wait`. That is for ever in our unit and with the `_netdev` of a line in fstab,
where nobody is watching. By hand it is five seconds: with no end, a mistyped address would hang a script, and with none, a script that starts servers and mounts together would fail.

## Cost
The question is new on the wire, in version 14. It needs no credential, and tells only that a server is there.

## Tests
The case `server_and_mount_start_before_the_store`.

## Attack
Mounts in the foreground and the background waited 45 s with their server and then worked, and SIGTERM ended a waiting one.

A tester of the operator's tools found that a server did not answer the question while it listed the logs for [L68](L68-backup-on-top-unnoticed.md), so a mount that started then ended at once. It now answers until that is done.
The listing has since gone, and the case is now `mount_that_starts_while_its_server_tries_the_conditions`.
