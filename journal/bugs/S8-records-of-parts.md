# S8: refused renames filled another server's memory

## How it showed
A modified client repeated a rename with thousands of invented ancestors on another shard, whose server grew without bound.

## Cause
Every part left a completion record, even if it was never prepared. No credential was charged, and no limit applied.

## Fix
A part that only checks something leaves no record, since it does no harm if it is carried out twice. So a transaction leaves four at most. Commands name the credential, and those records count against its share.
A part for which there is no room refuses, and its client tries again.

## Cost
The wire and the store's format change. A stray command can hold a directory still until its vote is next repeated.

## Tests
`the_ancestors_of_a_rename_leave_no_records` and `the_records_of_parts_count_against_their_credential_at_a_shard_that_it_has_no_link_to` in the shard's stories,
and `the_records_of_refused_renames_cannot_take_another_server_past_its_memory` in `--test trust`.

## Attack
On a heavily loaded machine, 85 s of the test's refused renames took the two servers to 74 and 63 MiB, of the 1 GiB that it allows.
A later attack passed the share with transactions that were under way at once, which is [S23](S23-records-under-way.md).
