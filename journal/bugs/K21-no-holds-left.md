# K21: an open file goes stale if no hold is left for it

This is open.

## How it showed
We found it by reading. A mount that has used up its share of a shard's holds opens one more file, and another mount removes that. Reads of it then give `ESTALE`.

## Cause
Only a hold keeps a removed file, and their number is bounded. An `open` for reading takes none until the file's capability is revoked, so it has long returned when the hold is refused.

## Fix
None. A reader's hold already has twice the room of any other. To refuse the `open` instead, every `open` would have to ask a server.

## Test
`a_file_that_is_opened_when_no_holds_are_left_outlives_its_name`, in the simulator's `crowds.rs`, is expected to fail.
