# L675: after a move, the store from before it is served again

**Open.**

## How it showed
A store was moved whole to a new disk under the same URL, without `adopt`, and served. Then the URL led to the old one again. Servers with all their notes served it, and a synced file was gone. It is still in the newer store.
An independent test of stores that go back found it.

## Cause
A server that has a note of this very site goes by no other, and the old store agrees with that one.

## Why it is open
No fix has been tried. A return to the original [after a rehearsal](H677-note-of-a-rehearsed-move.md) has the very same history, so a refusal needs a way for the operator to say which it is.
The next thing to try: refuse to start if the store lacks a mark of one of the notes in `Evidence::left`, write no objection, and let the operator overrule that.

## Test
The case `store_from_before_a_move_comes_back` is expected to fail.
