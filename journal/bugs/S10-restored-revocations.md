# S10: a restore made revoked credentials valid again

## How it showed
A credential that was revoked after a backup could mount and write once the backup was restored.

## Cause
Revocations are kept only in the authority, which a restore puts back.

## Fix
`adopt` makes a new authority. Keeping revocations in the data store would not survive a restore of both halves, and would leave a drill's credentials good for its original. `baton up --tls` issues its own two again.

## Cost
Every credential must be issued again after `adopt`, also after a mere move. A whole store that is put back without `adopt` has its old authority.

## Tests
The case `revoked_credential_after_a_restore`, `procedures::a_restore_in_a_directory` and `procedures::a_drill_in_a_directory_with_tls`.

## Attack
A whole store that is put back in its own place without `adopt` has its old authority, and nothing outside it remembers a revocation: `whole_store_put_back_without_adopt` is expected to fail.
