# H32. New changes fail for a while after an expiry

## How it showed
`shell_takes_a_lost_lock_anew` failed in 8 of 8 runs beside 90 busy loops. A shell that began a call two seconds after its mount had woken got an error.

## Cause
To tell [the calls that Linux held back](L8-calls-behind-kernel-locks.md) from new ones, an expired mount looks at every thread in `/proc`. Until it has done so, it takes any change for an old one. With 8,000 threads and no free processor, that apparently took 7 s.

## Fix
A call that is known to be new waits for the end of the look. That is so if its thread was started after the mount had learnt of the expiry, or has been looked at already. The mount remembers up to 4,096 threads that have sent it requests,
and looks at those first. As root, it looks with the highest priority.

## What is left
The first call of an older thread still fails if it comes before the look has reached that thread. Waiting would not help: by then the thread sleeps in its request, just as one does that was [starved in an old call](L8-calls-behind-kernel-locks.md) until a moment ago.
Linux keeps no time of a call's start, so the doubt stays, and is an error that changes nothing. The same goes for callers that the mount cannot see.

## Cost
A table of 16 KiB, into which each request looks.

## Tests
The case `new_calls_wait_for_the_look_at_all_threads`. `shell_takes_a_lost_lock_anew` no longer waits for the look, so its copy that might fail is gone. `first_call_of_an_older_process_fails_during_the_look` shows what is left.

## Since then
Unseen callers are refused, since [a mount now serves only callers that it can see](../seen-callers.md). The error for an older thread stays, for the reason above. One that computes through the expiry is cleared by its stack (`program_that_computes_through_an_expiry_fails_its_next_call`).

## The exact conditions in release 0.2.0
- An expired mount looks at every thread of its machine, and new calls wait for that. It takes seconds if there are thousands, and the mount is short of processors and may not raise its priority.
  Meanwhile the first change of a thread that is older than the expiry, and has not used the mount lately, can fail (H32).
