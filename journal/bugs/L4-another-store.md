# L4: `gc` and mounts used the store of another file system

## How it showed
Where the data store's URL led elsewhere, as with another `CEPH_CONF`, `baton gc` deleted every block there and exited with 0. A mount synced files into such a store, and other mounts got `EIO`.

## Cause
Only servers and gateways read `data/owner`.

## Fix
Servers announce an `Identity`: the superblock's id, and the *site* of each half of the store, which its backend derives from what a copy does not carry along. `baton_store::open_data` compares both, and
mounts, the library, the benchmarks and `gc` open the store through it. `fsck` compares them too. The id alone would not do, since a copy has it until somebody adopts it.
A directory store also checks before each operation that its path still leads to the directory that it opened. `gc` looks for leftover pages only in a store that has the cluster's superblock, and first has a server read a scratch object that it has written.

## Cost
One read of the store when a client starts, and one `statx` for each operation on a directory store. While `data/owner` is lost, `gc` and mounts that open the store do not start. The wire's version is 11.
A bucket's site is only its name, so all but `gc` tell a copy at another endpoint apart only once it has been adopted.

## Tests
The five cases of L4, and `procedures::a_drill_in_a_directory` and `procedures::every_procedure_on_two_ceph_clusters_with_the_same_pools` in `testing/cluster/tests/stores`.
