# P3404. A read-only `open` got `EIO` across an expiry

An independent test of a whole cluster under faults found it. It is fixed.

A mount was frozen past its write lease while an `open` was under way, and another mount replaced the file. The answer was `ESTALE`, on which Linux makes the whole call again. A call from before an expiry must not come back as a new one, so the mount turned that into `EIO`.
The rule is that **a call which only looks outlives an expiry,** and its exception covered only lookups and their like.

`Expiry::review` now makes the exception for every request that can be answered with `ESTALE`, which covers directories too. It costs nothing.

The case is `read_only_open_of_a_replaced_file_fails_across_an_expiry`.
