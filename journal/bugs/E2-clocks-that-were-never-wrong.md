# E2. The check's wrong clocks never reached the program

## How it showed
A mount that the check had given a fast clock wrote true mtimes.

## Cause
The check preloads libfaketime, and the program asked the kernel for the time without going through libc.

## Fix
`clock::wall` asks libc. Leases still use the kernel's `CLOCK_BOOTTIME`, which the check moves by a time namespace.
`scripts/check-black-box --wrong-clocks` does the same, beside truncates, and refuses to run unless each mount writes a wrong mtime. It showed W6 in every round until that was fixed.

## Cost
None that we measured.

## Tests
`the_program_believes_a_clock_that_is_preloaded`, which fails on 61f4243.
