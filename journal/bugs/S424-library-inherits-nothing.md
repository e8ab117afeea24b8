# S424: the library ignored default ACLs and setgid directories

## How it showed
`Paths` made a file of mode 644 and group 0, where a mount makes 640 and group 500. An independent test of the clients found it.

## Cause
The client works out what a new inode inherits, and only mounts did.

## Fix
`Paths` uses the same `acl::inherit`, and sends the directory's rules along, so that it tries again if they have changed. `Client::create` still makes exactly the inode that it is given, which `import` needs.

## Cost
A create by path needs its directory's attributes, which takes one more request unless they are cached. That was not measured.

## Test
`new_inodes_inherit_the_default_acl_and_the_group_of_a_setgid_directory` in `testing/cluster/tests/library_paths.rs`.
