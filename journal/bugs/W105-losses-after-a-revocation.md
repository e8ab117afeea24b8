# W105: a mount that had been refused said that it had lost nothing

## How it showed
A credential was revoked while a program appended to a file. Some writes that had returned never arrived, `baton losses` said that none was lost, and the unmount named no file. A tester of the operator's tools found it.

## Cause
A client that is refused for good stops without expiring, so its buffers never became losses. So it was after `adopt`, and when a shard had forgotten what the client had seen.

## Fix
Whatever stops a client, all that it has buffered or is keeping is noted as lost at that moment, and logged by its path.

## Cost
A flush that was under way counts as lost too, though the shard may have made it. Nobody is left to ask.

## Test
The case `losses_after_a_revocation`.

## Attack
A credential was revoked while files were being written and closed and a mapping was dirty, with and without buffered names. Every file that lacked a write was listed and logged, and no whole one was listed.
