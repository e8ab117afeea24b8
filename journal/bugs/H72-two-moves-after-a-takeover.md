# H72. Two moves just after a takeover gave a dead writer a second read lease

## How it showed
In `baton-check` with seed 4791, the calls that had shown [H56](H56-second-lease-after-a-move.md) were late again, at 4.23 s. Their directory had moved twice within a second of a grace's end.

## Cause
An importer excuses a writer for a moment, since that may not have heard of the move. The next export took that for an excuse that had held in the grace, and so counted the writer as heard at the grace's end.

## Fix
Only an excuse that began before the grace ended counts (`Liveness::export`).

## Cost
None. A writer that was heard in the grace, or excused in it, is waited for as long as before.

## Tests
`nor_do_two_moves_in_a_row` in `testing/sim/tests/stories/takeovers.rs`.

## Attack
The test of an export in `liveness.rs` fails if every excuse counts, and if nothing that was heard in the grace does.
