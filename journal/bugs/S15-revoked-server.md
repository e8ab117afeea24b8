# S15: a revoked server's credential could pose as a server

## How it showed
By reading. A caller believed any certificate of the role `server` that its authority has signed and that has not expired.

## Cause
Revocations are in the store, which a mount does not read. All that it knows comes from whoever it takes for a server.

## Fix
A mount that starts cannot know of a revocation, so nothing that can be revoked may answer it. An issued `server` credential no longer has the name and the usage that a caller demands of a server.
It is good only for calling other servers, which do check revocations. Every server and gateway answers with a certificate that it signs for itself, and never writes down.
Its key can be stolen only from that process's memory, where the authority's key is too (K59).

## Cost
None. A server with `--credential` read the authority already.

## Tests
`a_revoked_credential_cannot_pose_as_a_server`, and `a_server_with_an_issued_credential_is_believed` for the honest use.

## Attack
By reading: a credential's name goes only into its common name, and its role and serial are the authority's choice. So no issued one gets the usage that a caller demands, whatever it is called.
