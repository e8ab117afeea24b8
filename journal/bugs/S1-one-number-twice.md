# S1: a root-squashed credential could free any file

## How it showed
A modified client gave two renames one number. The second said that it replaced root's file, in a directory of mode 700, and that file was freed under its name.

## Cause
Transactions were known by their client's session and number. A part voted yes, unchecked, if that call had any intent on its id. Waiting commands and the parts' completion records were confused in the same way.

## Fix
A coordinator gives each transaction a number of its own, which it draws from among its inode numbers. Intents, commands, votes and the parts' records all carry it. A part that meets another transaction's intent under the same call refuses.

## Cost
The wire and the store's format change. Each operation that spans shards uses up one inode number.

## Tests
`a_transaction_cannot_skip_a_part_by_having_the_number_of_another` in the shard's stories, and `a_thief_that_gives_two_renames_one_number_cannot_free_roots_file` in `--test trust`.

## Attack
3,000 seeds of the fuzzer `theft` left root's files unchanged. It has fixed seeds and a clock of its own, so its verdict does not depend on the machine.

Every field of every request was then read for what a shard takes on trust, with ids that do not exist yet, ids of the wrong kind and numbers that are used again. None changed what its credential may not,
but for [S18](S18-fields-that-outlast-a-revocation.md). That reading also found [S17](S17-watching-every-file.md), [H41](H41-revoked-sessions-stop-moves.md) and [H42](H42-many-dead-losers.md).
