# S3814: any user of a server's machine could keep it from starting

**Found by** an independent test of the access rules.

A server waits for a shared lock on its note, which everybody could open and so lock. It then served nothing, and logged nothing. `baton up` waited in the same way for a lock on its directory.

The rule is that nothing waits for a lock which another user can take. Notes now have mode 0600, and one of an earlier release gets that at the next start. The unit's state directory has mode 0700, and a server says so if it has to wait. `baton up` and `down` lock a private file.

We looked at locks by `fcntl`, which need a writable descriptor to keep a reader out. But any user could then still pass for a running server, and a server of 0.3.0 would not be seen.

The cost is that servers of two users can no longer share a state directory. `testing/cases/security/state_files.py` has two cases, which fail on `48cf456b`.
