# P4202 and P4206: a missing block and a damaged one were different errors

## How it showed
In an independent test of the operator's tools, `restore --replace --checksum` could not replace a file with a rotten block (P4202), and one missing block stopped a whole `clone` (P4206).

## Cause
A missing block was reported as a failure of the store, which stops everything. The comparison with an old copy excused only that error, and not damage.

## The rule and the fix
What is wrong with one block is `Error::Damaged`, now also if it is missing. It fails one file, and makes an old copy or a draft differ. An object of a newer format is not damage, and is not replaced. A mount gives `EIO` as before.

A store that answers for a half-lost object with a refusal, as radosgw can, still stops a clone, since that cannot be told from a refusal of all.

## Tests
The cases `file_with_a_damaged_block_cannot_be_replaced` and `missing_block_stops_a_whole_clone`.
