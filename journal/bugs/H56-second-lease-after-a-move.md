# H56. A move just after a takeover gave a dead writer a second read lease

## How it showed
In `baton-check` with seed 4791, a server was paused a few seconds after a power cut. Most waiting calls ended after 2.15 s, and about 45 in one subtree after 4.23 s.

## Cause
Not proven for that run. The end of a successor's grace renews every hold. The successor knew that renewal by its time, and did not count it as a sign of life. A bundle did not carry that time,
so an importer took the writer to have been heard when the grace ended. So did whoever followed a successor that resigned.

## Fix
A hold has two times: its holder's last word, and the end of a grace. It expires by the later one, and readers wait by the first. Bundles and resignations carry both.
An importer hears only of the sessions that have capabilities, so an export first writes into the holds which writers were heard in the grace, or were still excused (`Liveness::export`).

## Cost
A hold and `Silences` have a new field, so the store's format is 12 and the wire's version 13. No hold ends sooner than it did.

## Tests
`a_move_just_after_a_takeover_gives_a_dead_writer_no_second_read_lease` in `testing/sim/tests/stories/takeovers.rs`, and the two stories after it.

## Attack
A second move still gave that read lease, which is [H72](H72-two-moves-after-a-takeover.md). Two of the stories passed with their part of the fix taken out.
That of a resignation now reads in time to fail. `an_export_tells_of_a_writer_that_was_heard_or_excused_in_the_grace_and_of_no_other` in `liveness.rs` covers the other part.
