# W76. A name that another mount had just linked gave `ESTALE`

## How it showed
In the round `rados-alone-1` with seed 4741, a caller in a pid namespace lost a race for a name, and got `ESTALE` after 0.12 s in place of `EEXIST`. The winner had made no `rename`, so it was not [W42](W42-estale-for-new-names.md).
The history does not say that the winner made a `link`. We have that from reading the code, and the case then showed it.
The check under faults found it.

## Cause
A lookup by root, or by a caller that only walks, waits 20 ms for attributes and then answers with made-up ones that the kernel is to ignore. Those have one link (`Ledger::as_last_told`).
The mount believed that count. So it took the new name for the work of a rename, and started an unseen caller again, as the fix of [W40](W40-two-winners-of-a-rename.md) has it.
Linux does not start a call again for the lookup of a name that it is to make.

## Fix
A lookup that would get that `ESTALE` by made-up attributes is made again, and waits for the true ones (`Names::guard_renames`).

## Cost
Such a lookup waits for the file's attributes, and may have its directory locked meanwhile.

## Tests
The case `unseen_mkdir_onto_a_new_link_whose_attributes_are_slow`.

## Attack
Random links, renames and creates on a mount that cannot see its callers and on another were compared with a local file system, and no call hung or took over 0.3 s. One of about 17,000 gave `ESTALE` for a name that existed, and we did not establish whether a rename or a link had given that.
