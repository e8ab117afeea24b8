# W76. A name that another mount had just linked gave `ESTALE`

## How it showed
In the round `rados-alone-1` with seed 4741, a caller in a pid namespace lost a race for a name, and got `ESTALE` after 0.12 s in place of `EEXIST`. The winner had made no `rename`, so it was not [W42](W42-estale-for-new-names.md).
The history does not say that the winner made a `link`. We have that from reading the code, and the case then showed it.

## Cause
A lookup by root, or by a caller that only walks, waits 20 ms for attributes and then answers with made-up ones that the kernel is to ignore. Those have one link (`Ledger::as_last_told`).
`Names::needs_a_double` believes that count. So it takes the new name for the work of a rename, and starts an unseen caller again, as the fix of [W40](W40-two-winners-of-a-rename.md) has it.
Linux does not start a call again for the lookup of a name that it is to make.

## Fix
None has been tried. What is left to try is to wait for the true attributes before that `ESTALE`, although the lookup may have its directory locked meanwhile.
To take the file for one with several links would be a guess, and could give one rename two winners.

## Tests
The case `unseen_mkdir_onto_a_new_link_whose_attributes_are_slow` is expected to fail. With no delay of the attributes, its calls give `EEXIST`. `baton-check` counts the error as a known failure, if the rival has made a `link`.
