# K54. Hundreds of writers swamp a mount on Linux 6.1

## How it showed
Under an emulated 6.1, `fairness::calls_that_wait_for_a_dead_mount_keep_no_other_call_out` waits in vain in its set-up. There 400 threads each write four bytes every 0.1 s, to files that another mount has open too, and some first write takes over a minute.

## Cause
It is overload, and the mount makes it worse. On 81cde822 with three emulated processors, the test passes in 17 s with 140 files (`BATON_LARGE=140`), and fails with 400. After 35 s no processor was idle,
and the writing mount had about 4,700 threads for calls into the kernel, which kept ending and starting. It was too busy to greet a server in five seconds.
Before 6.6 such a write goes through the page cache, and waits only 50 ms for the drop of its page. We suspect that those drops pile up, and have not proved it.

## Fix
None has been tried. The first thing to try is one waiting drop for each file. xfstests 551, which was listed with this, has still not been run to its end.

## Tests
That test, which `scripts/test-kernels 6.1` lists as a known failure.
It is not among those of `scripts/test-kernels short`.

## Attack
Those 4,700 threads fit a full pool for pages, which could wait for itself ([H48](H48-fetches-and-the-pool-for-pages.md)). Since that was mended, the set-up has ended in both of two runs.
One passed, in 127 s. In the other the unrelated call returned too, but too few writes were waiting for the test to count. So the overload is still there.
