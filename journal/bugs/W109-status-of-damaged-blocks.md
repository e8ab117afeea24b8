# W109: `status` named only the first of two damaged blocks

## How it showed
A mount met two damaged blocks within 5 s, and `status` never named the second. A tester of the operator's tools found it.

## Cause
A client sent one report of each kind in 5 s, and dropped the rest.

## Fix
In that time it now names up to 16 different damaged objects.

## What is left
A report is an event, and nobody looks at the block again. So it is shown for an hour even if the block is mended, and is forgotten if its server restarts. `baton fsck --deep` gives the present state.
To have mounts repeat and withdraw their reports has not been tried.

## Cost
Up to 16 reports in place of one.

## Tests
The case `two_damaged_blocks_at_once`. `status_names_a_block_that_has_been_mended` is expected to fail.
So are `status_forgets_a_damaged_block_when_its_server_restarts` and `status_misses_some_of_many_damaged_blocks`.
