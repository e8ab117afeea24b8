# H56. A move just after a takeover gives a dead writer a second read lease

## How it showed
In `baton-check` with seed 4791, a server was paused a few seconds after a power cut. Most waiting calls ended after 2.15 s, and about 45 in one subtree after 4.23 s.

## Cause
Not proven for that run. The end of a successor's grace renews every hold, and `Liveness::is_unheard` knows that renewal by its time, and does not count it as a sign of life. A bundle does not carry that time,
so an importer takes the writer to have been heard when the grace ended.

## Fix
None yet. A hold needs one time for its expiry and another for its writer's last word, and a bundle must carry both.

## Cost
None.

## Tests
`a_move_just_after_a_takeover_gives_a_dead_writer_no_second_read_lease` in `testing/sim/tests/stories/takeovers.rs` is expected to fail.
