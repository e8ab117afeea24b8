# H85. `baton up` of an old directory ended the cluster that ran on its store

## How it showed
One directory's cluster was stopped, and a second served the same store. `baton up` of the first succeeded, the second's servers ended, and its mounts hung. A tester of the operator's commands found it.

## Cause
Only a new directory looked for a running cluster. `up` then wrote its own addresses into the roster, under the same names.

## Fix
An old directory asks too, wherever the roster has one of its servers' names at another address. It refuses if the file system answers there.

## Cost
One try to connect, if the addresses differ.

## Test
The case `up_of_an_old_directory_whose_store_is_in_use`.

## Attack
An old directory was refused while a second cluster, with another number of servers, ran on its store, and started once that had stopped. It did start while the second's servers were frozen, and the second's mount still worked afterwards.
