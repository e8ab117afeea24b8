# H893: a change waits out the lease of a mount that has been unmounted

**Open.** It is not traced.

In a run of the whole suite beside other loads, `an_unmount_gives_its_leases_back_and_nobody_waits_them_out` failed: a `chmod` waited 19.8 s of a read lease of 20 s.
The mount had lived for 0.15 s, and had logged its clean end. The test had passed in the six runs of the suite before that one.
It then passed 83 times of 83 on 5cc7a219, so we have not shown that the bug is that old. The test is expected to fail at times, and so no longer guards the goodbye.
