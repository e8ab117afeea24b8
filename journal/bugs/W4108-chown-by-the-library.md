# W4108: after a `chown` by the library, the new owner got `EPERM` on a mount

**Found by** an independent test of clients and connectors, in 59 of 90 tries.

Linux judges `fchmod` by the owner that it remembers, and asks us nothing. A mount that changes an owner therefore has the others catch up, but the library did so only after a change of size. `import`, `clone` and `restore` change owners through it.

The rule is that whoever changes an owner waits until every mount with the file open has heard. `Client::setattr` now does that unless a leased inode shows that the owner stays. It costs one more request for each such change.

`a_new_owner_can_use_a_descriptor_that_a_mount_had_open` in `testing/cluster/tests/library_paths.rs` shows it.
