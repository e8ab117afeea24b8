# P4104. A database that locked by `F_OFD_SETLK` lost writes

An independent test of clients found it. A program locked a record, wrote twice, and its mount was killed. Both writes were lost, which they are not under `F_SETLK`.

A write names its process as a lock's owner, and such a lock names its description, so the two never matched. The rule is that **a writer has every lock that its process has taken, and that of the description through which it writes.**
A lock whose call the mount could not see is now matched in the same way.

Such writes now wait for their commit. While any description has an exclusive lock on a record, other writes through descriptors that can also read cost a read of `/proc` each.

The cases are in `testing/cases/locks/databases.py`.
