# L675: after a move, the store from before it is served again

## How it showed
A store was moved whole to a new disk under the same URL, without `adopt`, and served. Then the URL led to the old one again. Servers with all their notes served it, and a synced file was gone. It is still in the newer store.
An independent test of stores that go back found it.

## Cause
A server that has a note of this very site goes by no other, and the old store agrees with that one.

## Fix
A server does not start on a store that lacks what it has seen in another store at the same URL. It writes no objection.

## Cost
A return to the original [after a rehearsal](H677-note-of-a-rehearsed-move.md) has the very same history, and is refused too. The error names the note to delete.

## What is left
Only a server that has served the newer store knows, and it stops no other.

## Tests
The cases `store_from_before_a_move_comes_back` and `store_from_before_a_move_comes_back_after_a_restart_and_goes_again`.
