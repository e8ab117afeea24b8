# W42. Calls on a renamed file gave `ESTALE`

## How it showed
A tester of the mount found it. On a mount that cannot see its callers, with no fault and however long after another mount's `rename`. `mkdir`, `mknod` and `symlink` onto the new name gave `ESTALE` in place of `EEXIST`.
So did `rename` and `link` of two such files, and `open` of one through a renamed symbolic link.

## Cause
The fix of [W40](W40-two-winners-of-a-rename.md) answers `ESTALE` to the first lookup of each file by a new name, in case the caller is in a rename that holds the old one.
Linux starts a call again only once, and not at all for the lookup of a name that it is to make.

## Fix
A rename holds the old name's directory locked. So when a file's attributes are revoked, as its rename does, such a mount passes that lock in the background. From then on no rename can hold the old name
without having asked for it again, and a lookup by the new one is simply answered.

No revocation comes if the lookup of the old name had no lease on that name or on the attributes. So the mount passes the lock after each such lookup too. We found that gap by reading.

## Still open
The `ESTALE` remains until the lock has been passed. It also remains for a directory that was used in the last second and has not been followed,
for a caller that a mount with root cannot see, and on Linux 6.19 to 7.0, whose notices take no lock. To leave it out would give one rename two winners, which is worse.
Until the lock is passed, a `mkdir` and a rename send the same requests, so no answer is right for both.

## Cost
On a mount without root or in a pid namespace, the first revocation of a file since its last lookup takes one more notice, which waits for the directory's lock. So does each lookup of a file that gets no lease, as in a busy directory. Those of one directory share a notice.

## Tests
The cases `unseen_calls_on_two_new_names` and `unseen_calls_on_new_names_of_which_no_word_has_come`. `unseen_mkdir_onto_a_new_name_where_notices_take_no_lock` is expected to fail.

## Attack
Of about 17,000 random calls in turn on two mounts, one of which cannot see its callers, one gave `ESTALE` for `EEXIST`, and the build before gave two in 15,000. While the old directory is locked, a `mkdir` onto a cached name that has been replaced, and an `open` through a replaced link to a replaced file, gave `ESTALE`. That came with the second fix of W40, which has been undone.

## Since then
No lookup gets `ESTALE` for this any more, since [a mount now serves only callers that it can see](../seen-callers.md). Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
