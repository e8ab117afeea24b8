# H677: the note of a rehearsed move stopped the newest store

## How it showed
A copy was tried under the usual URL without `adopt`, the original was served again, and then it was moved for good. The servers refused it, and even with no notes and `--trust-store` its files gave `EIO`.
An independent test of the fix of [L711](L711-server-that-knew-better.md) found it. That fix had caused it.

## Cause
At a new site a server went by its notes of every site that its URL had ever led to. The trial's log had taken another course, so the server wrote an objection into the newest store.

## Fix
**A store that a server has left for another no longer speaks for the URL.** When a server starts on a store in which it has already had a term, it renames its notes of that URL's other sites, so that each counts only at its own site.

Keeping objections out of a store at a new site would have undone the fix of L670. Taking the note with the latest date would have trusted the clock.

That renaming let the store from before a move be served, so [the fix of L675](L675-store-from-before-a-move.md) has replaced it. A server now refuses the original until the operator has deleted the note of the trial, and the case does so.

## Cost
One step by hand after a trial that was not adopted.

## What is left
A server that has served the trial, and has not started on the original since, still objects to the moved store. An objection that is already in a store stays until it is adopted.
A server that was given a spare disk while it served the original, and its own again after the move, showed that in 20 runs of 20. No fix has been tried.

## Test
The case `store_is_moved_after_a_rehearsal`.
