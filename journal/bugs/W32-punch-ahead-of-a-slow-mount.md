# W32. A punch returned before a slow mount had caught up

It came with the fix of [L30](L30-late-erasures.md).

## How it showed
One mount stood still for 0.8 s, another zeroed a range with `fallocate`, and a third began to write. After the `fallocate` had returned, a mapping on the first showed the old bytes, and `sendfile` ended at the old size.
And with no fault, each punch took 0.25 s beside a mapping on another mount that could be stored into.

## Cause
A punch keeps the right to buffer until its call has ended. A mount whose fetch was waiting for that right could not catch up, since its drop waited for the fetch's page.
So if anybody wanted the right, the punch gave up on all other mounts after 0.25 s.

## Fix
Such a catch-up now goes around the fetches, which then read again, and looks at the kernel's size instead of waiting for the notice that raises it. The punch waits for all mounts, as a write does.

## Cost
A catch-up can still wait for that right: before Linux 6.6 behind a `write` that has locked a page, or if it must also take a size back. The punch then waits for a read lease.

## Tests
The cases `punch_returns_before_a_slow_mount_has_caught_up` and `punch_and_a_fetch_on_another_mount_wait_for_each_other`. The second also fails if only the limit of 0.25 s is removed.

Both also pass on Linux 6.1.

## Attack
Three mounts punched, lengthened and cut four files about 500 times, while each loaded from and stored into the same pages, in part through pauses of up to 0.7 s. No byte or size was stale and no store was lost. Without a pause no call took over 0.3 s.
Before the fix, `sendfile` ended short dozens of times in the same run.
