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
An older authority that was put back under running servers let a revoked credential in once they had been restarted. A server that reads an authority which lacks what it has seen now writes that back, at the cost of one swap (`authority_put_back_under_running_servers`).

No fix is possible if the whole store is put back while every server is stopped. Take one history in which the servers stop, and start again on the same store. Take another in which the store is copied after that stop, a credential is revoked, and the copy is put back.
Servers keep nothing outside the store, so in both a server starts from the same bytes, and the holder of the credential sends the same bytes. In the first it must be let in. A mount cannot help, since none need be running, and a server cannot take its word for a revocation.
`whole_store_put_back_without_adopt` is expected to fail, and `adopt --in-place` is the remedy.

We looked again for somebody who could know. A gateway that has kept running writes the newer authority back, as a server does. A mount is never told of others' revocations, and if it were, none need be running.
A note on a server's own disk is ruled out by D54, and would be missing on a new machine. Short-lived credentials bound the harm, and do not end it.

## The exact conditions in release 0.2.0
- **A whole store that is put back without `adopt`** has its old revocations, unless a server has kept running (S10). A mount that has seen a later state fails its calls, or waits if the shard has since had more than one new term.

## A note on the server's disk
The proof above assumed a server that remembers nothing. Now it [remembers](U3-store-that-went-back.md), and one that has lost its disk waits for another, or for the operator. The proof holds only for servers whose disks have all gone back with the store.

## With keepers
Keepers note the number of revocations. While most were away, `baton credential revoke` stored the revocation, warned and succeeded, so an older copy could undo an answer.
Reading that code showed a worse way (L1620). If the store had already gone back, that revocation made up the count, and an earlier one that the keepers *had* noted was lost for good.

| Option | Verdict |
|---|---|
| Refuse to revoke while the keepers are away | Exact, but a stolen credential would stay in force |
| Have keepers note the serials, or a digest of them | A digest cannot show that one set contains another, and a list is unbounded |
| **Store it as unconfirmed, and count it by a second swap on a state that has been vouched for** | Chosen. It is in force at once, and the command succeeds only once the keepers have the new count. Servers make that swap when the keepers return |

The cases are in `keepers/revocations`.

That fix brought a hang (H1603), which a case met once in seven runs. A server that had last read the revocation as unconfirmed mended an older copy with that, and the count then stayed too low for ever.
The keepers' note now also has a digest of the revoked serials. Unconfirmed revocations are counted if they make exactly that set, so revoking the same credentials again also mends an older copy.
