# S15: a revoked server's credential can pose as a server

## How it showed
By reading. A caller believes any certificate of the role `server` that its authority has signed and that has not expired.

## Cause
Revocations are in the store, which a mount does not read. All that it knows comes from whoever it takes for a server.

## Fix
None. A mount that starts has only its credential, which may be older than the revocation, so it cannot tell. Certificates that last for minutes and are renewed would bound that, and are a new feature.
Servers that are given no `--credential` sign their own and never write them down, so by default there is none to steal but from a server's memory, where the authority's key is too.

## Cost
None.

## Tests
`a_revoked_credential_cannot_pose_as_a_server` is expected to fail.
