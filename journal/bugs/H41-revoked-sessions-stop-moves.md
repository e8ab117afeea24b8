# H41: a revoked credential's sessions stopped moves for an hour

## How it showed
By reading the fix of S2, and then in stories. A thief that has filled its share of sessions on several shards stops moves between them, and a revocation should end that. But two kinds of session stayed for their hour:
those that had had a link or a rename across shards, and those that a successor had replayed from the log.

## Cause
The first were kept so that a stray command could not commit a part twice. Of the second, nobody knew the credential, which was not logged.

## Fix
Each record in the log names its credential. A shard forgets all sessions of a revoked one, and keeps the revocation instead, in its checkpoints and in every bundle. It prepares nothing for such a credential,
so no stray command can do harm. A revocation is kept with its generation, since serials begin again after `adopt`.

## Cost
The store's format changes. A record is a byte or two longer, and each bundle a few bytes for each credential that has been revoked.

## Tests
`sessions_that_have_had_transactions_stop_no_move_once_their_credential_is_revoked` and `a_successor_knows_whose_sessions_to_forget_when_a_credential_is_revoked`, in the shard's stories.
`a_stray_command_prepares_nothing_for_a_revoked_credential_wherever_its_part_has_gone` guards what the kept sessions did.

## Attack
A credential that had made links and renames across shards was revoked, and another was issued under its name. That one's links and renames across shards were made, and so were moves.
