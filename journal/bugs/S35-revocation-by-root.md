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

## A server that is refused `authority`
It kept its old list too. Now such a server or gateway asks for `authority` again before each use of its store, and takes a refusal of that for a refusal of all. So its calls fail with an error, its writers keep their data,
and it loses its shards to any server that is better off, by paths that were there already. To close its door instead would have needed a new answer for clients, and a way to resign beside it.
The case is `revocation_that_a_server_may_not_read`.

## A server to which the store is silent about it
That kept its old list as well, and while its read hung no credential expired there. To treat silence as a refusal would stop the whole cluster whenever the daemon with that object froze.
So a server or gateway that has had no answer for three seconds asks three servers at random for their revocations, every two seconds. If the store is silent to all, nobody can revoke either.
The case is `revocation_of_which_the_store_is_silent_to_one_server`. It does not cover a gateway.
