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

## Attack
Symbolic links, bind mounts and `mv` are rightly taken for the same store (`store_by_other_paths`). Three things broke, and are mended:

- A direct mount synced files into a copy of its bucket at another endpoint. It now has a server look for a probe, as `gc` does, which costs a write and a deletion at its start on S3 (`mount_that_finds_a_bucket_of_the_same_name`).
- XFS names a disk by its device's number, so after a restart of the servers' machine a mount elsewhere waited for ever. Such a number is now left out of a site. An image of a whole XFS disk therefore passes for its original, as one of ext4 does (`store_whose_disk_gets_another_number`).
- A store in a lower layer of an overlay was born again at its first write, and its own server then refused it. It is now touched before its site is read (`store_in_the_image_of_a_container`).

NFS and FUSE were not tried. A directory store is for the processes of one machine.
