# W73. A rename took an ancestor for its target, although the mount saw its caller

## How it showed
Several mounts moved two directories into each other and out again. With no fault, one `rename` in some thousands gave `ENOTEMPTY`, though its target only ever names the directory itself.

## Cause
It is the second symptom of [W40](W40-two-winners-of-a-rename.md). The rename found its source inside the kernel's copy of that directory, and another mount put it back before the target was looked up.
The ledger expected that target only after a stand-in. But a caller that is seen to be in a rename gets a double for such a source, so the defence worked only for those that the mount cannot see.

## Fix
A double that is found inside itself makes the ledger expect a target too.

We also tried to have the kernel take the target from a long name that had been revoked, with no request. It asked each time, since following a move costs that name its timeout.

## Cost
None.

## Test
The case `rename_finds_its_source_again_above_itself`, which holds the rename before each of its lookups.
