# H32. New changes fail for a while after an expiry

## How it showed
`shell_takes_a_lost_lock_anew` failed in 8 of 8 runs beside 90 busy loops. A shell that began a call two seconds after its mount had woken got an error.

## Cause
To tell [the calls that Linux held back](L8-calls-behind-kernel-locks.md) from new ones, an expired mount looks at every thread in `/proc`. Until it has done so, it takes any change for an old one. With 8,000 threads and no free processor, that apparently took 7 s.

## Fix
None yet. The error is honest, and changes nothing. A change could wait for the end of the look instead.

## Tests
`new_call_fails_two_seconds_after_an_expiry` is that case as it was, and may fail. The case itself now waits for the look.
