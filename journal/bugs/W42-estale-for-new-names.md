# W42. Calls on a renamed file gave `ESTALE`

## How it showed
On a mount that cannot see its callers, with no fault and however long after another mount's `rename`. `mkdir`, `mknod` and `symlink` onto the new name gave `ESTALE` in place of `EEXIST`.
So did `rename` and `link` of two such files, and `open` of one through a renamed symbolic link.

## Cause
The fix of [W40](W40-two-winners-of-a-rename.md) answers `ESTALE` to the first lookup of each file by a new name, in case the caller is in a rename that holds the old one.
Linux starts a call again only once, and not at all for the lookup of a name that it is to make.

## Fix
A rename holds the old name's directory locked. So when a file's attributes are revoked, as its rename does, such a mount passes that lock in the background. From then on no rename can hold the old name
without having asked for it again, and a lookup by the new one is simply answered.

## Still open
The `ESTALE` remains until the lock has been passed, and if no revocation comes because the attributes were not cached. It also remains for a directory that was used in the last second and has not been followed,
for a caller that a mount with root cannot see, and on Linux 6.19 to 7.0, whose notices take no lock. To leave it out would give one rename two winners, which is worse.
What is left to try is to pass the lock a while after every lookup that had no lease, which would cost a notice for each busy directory all the time.

## Cost
On a mount without root or in a pid namespace, the first revocation of a file since its last lookup takes one more notice, which waits for the directory's lock. Those of one directory share a notice.

## Tests
The case `unseen_calls_on_two_new_names`. `unseen_calls_on_new_names_of_which_no_word_has_come` is expected to fail.
