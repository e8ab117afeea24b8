# U28: after a plain `baton up`, any local user could remove root's private tree

## How it showed
An independent review of the design ran `baton rm` as a user with no rights, at an address that `ps` shows.

## Cause
A server on loopback wanted no credential, and gave every right to a caller without one.

## Fix
Such a server or gateway asks Linux whose socket is at the other end, by `sock_diag`. Root and its own user get in as before. Anybody else needs a credential, also to be relayed, since the next server would see the relay's user.
If Linux does not say, the caller is refused. A socket that is closed counts as root's there, so it must also still have an inode. Programs of other users work through root's mount, whose connections are root's.

## Options
- TLS by default would have every local script need a credential.
- `/proc/net/tcp` says the same, but lists every socket of the machine for each caller.

## Cost
Four system calls for each connection. Linux needs `tcp_diag`, which `ss` needs too.
Callers still do not check the server: while one is down, another user can take its port. `--tls` prevents that.

## Tests
The cases of U28, and `a_connection_is_its_makers_until_that_closes_it`.
