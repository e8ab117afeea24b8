# S11: any user could set attributes on any file

## How it showed
A user set `system.posix_acl_default0` on root's file of mode 600, after which root's own `setxattr` failed with `EFBIG`.

## Cause
Linux leaves `system.*` to the file system, and the mount took the name of the default ACL for a prefix. It did not look at the name of an attribute that was to be removed at all.

## Fix
Both calls accept only `user.*`, `trusted.*`, `security.*` and the exact names of the two ACLs.

## Cost
None.

## Tests
The case `anybody_sets_an_attribute_on_any_file`.

## Attack
A user, also as root of a user namespace, tried to set, empty and remove fourteen names in every space on root's file, directory and symlink. Nothing changed.
