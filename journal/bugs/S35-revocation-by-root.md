# S35: a revocation by root revoked nothing

## How it showed
Servers ran as the user who owned their directory store, as the package's units do. Root ran `baton credential revoke`, which succeeded. The credential stayed good, also for new mounts.
A tester of the operator's tools found it.

## Cause
The new `authority` belonged to root, and the servers could not read it, so they kept their old list. Whatever else root wrote there had the same fault, such as the blocks and folders of a mount.

## Fix
A process that is not the owner of the store's `_staging` folder, or not of its group, hands each new file and folder over before that gets its name: to that owner if it may, and else to that group.
They also get that folder's rights for the group, whatever the umask.

## Cost
Such a process makes three more system calls for each write. Files that root has already left in a store need a `chown`, and `baton status` names them.

## Test
The case `revocation_by_root_in_the_store_of_another_user`.

## Attack
Revocations and a direct mount's blocks reached the servers under a umask of 077, in stores that were theirs by owner, by group or by ACL, and so did a revocation by another member of the group. In a store that is root's and open to the servers only through its rights for others, a revocation still has no effect.

A server that is refused `authority` for another reason, and nothing else, still keeps its old list. The case `revocation_that_a_server_may_not_read` is expected to fail.
We have tried no fix. Such a server would have to turn every client away, or give its shards up, and today a damaged `authority` stops no running server.
