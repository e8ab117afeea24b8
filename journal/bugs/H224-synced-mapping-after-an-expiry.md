# H224: a mapping whose stores were all synced gets `SIGBUS` after an expiry

## How it showed
[A run of the checks](../check-of-the-round.md) met it.

## Cause
The mount notes that a node has had a write-back, and never takes that back. After an expiry it refuses that node's fetches, so that no mapping is shown older bytes in place of its stores.

## Why it is open
A sync that succeeds could end the note, if no write-back has come since it began. That has not been tried. A mistake there would turn an honest error into wrong bytes.

## Tests
`mapping_whose_stores_were_all_synced_gets_sigbus` is expected to fail.
