# L58: a copy of a cluster's directory worked on the original's store

## How it showed
A cluster was started with `baton up DIR --store URL`, stopped, and its directory copied, with the store in it. `baton up` on the copy succeeded, and a file that was removed there was gone from the original.

## Cause
`cluster.json` names such a store by its absolute URL, and nothing told a copy of the directory from the directory.

## Fix
`cluster.json` also says where the directory was. `baton up` refuses it elsewhere while another directory in that place names the same store. A directory that was moved, or that has its own store by default, starts as before.

## Cost
None.

## Test
The case `copy_of_a_clusters_directory_that_names_its_store`.

## Attack
The directory still starts by a symbolic link or a bind mount, after a move, and with `--store` given again. A copy in which `store` was a symbolic link served the original's store, so the stores' paths are now resolved (`copy_of_a_clusters_directory_that_links_to_its_store`).
