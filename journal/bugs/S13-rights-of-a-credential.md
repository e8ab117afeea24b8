# S13: the right to write outlived its credential

## How it showed
It was known from reading the code. A session that had opened a file for writing could come back with another credential, and go on writing.

## Cause
Permits and holds named only the session.

## Fix
A permit is signed for its credential too. A request about a file that its session holds under another credential is refused, and renews nothing.

## Cost
None. No honest session changes its credential.

## Tests
`neither_a_permit_nor_a_hold_serves_another_credential` in the shard's stories.
