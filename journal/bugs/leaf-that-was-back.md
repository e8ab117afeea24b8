# A leaf that had been put back was called missing

## How it showed
In the simulator's seed 41005695 with `--damage`, on 4a702828. A create failed with `EIO` nearly three seconds after the last damaged object of its tree had been put back.

## Cause
A leaf that is not found may only have been replaced, so the shard notes it, and calls it damaged if the next head that it reads still lists it. The note outlived a later read that found the leaf.

## Fix
Finding the leaf ends the note.

## Cost
None.

## Tests
`a_leaf_that_is_put_back_while_nobody_wants_it_is_not_taken_for_missing_later` in the shard's `damage.rs`.
