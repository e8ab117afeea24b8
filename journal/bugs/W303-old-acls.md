# W303. `getxattr` kept giving an old ACL

## How it showed
An independent test of names found it. A mount read the ACL of a file that another was writing. It still gave that ACL after the other had changed and synced it. So did a frozen mount, and a dead one.

## Cause
Linux keeps each ACL that it is told, or the lack of one, with no timeout. Only a revocation dropped it, and none comes for an answer without a lease, or in time for a mount whose lease has lapsed.

## Fix
Every ACL is under a lease, which `lease_acl` sees to.
- With a lease, it gets an entry in a table that the deputy shares. The deputy drops it when attributes of the same lease would time out, whether or not the mount runs. The watchdog drops all.
- Without one, or if the table has no room, a notice goes ahead of the answer, so that Linux does not keep it.

That notice also has Linux ignore the attributes that are on their way, and every check of permissions by another user than the owner asks for the ACL. So a few busy threads might keep a new mode out. After a change of mode or owner the mount therefore first has the kernel ask until it has listened. If that fails, or takes two seconds, the notice goes anyway, and is then like any other notice that overtakes an answer.

To keep no ACL at all would be simpler, but would cost a request for each directory of each path.

## Cost
A request for each look at an ACL that has no lease. Perhaps one more `GETATTR` in each lease for a node whose ACL was asked for. The deputy reads 1 MiB every 25 ms while any ACL is cached.

## Tests
The cases in `caches/acls.py`. `unleased_acls_make_the_kernel_ignore_a_new_mode_or_size` guards the fix, and passes without it too.
