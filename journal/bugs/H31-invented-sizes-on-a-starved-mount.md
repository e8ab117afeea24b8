# H31. A starved mount is slow to take its invented sizes back

## How it showed
`reads_hang_after_an_outage` left 105 to 198 calls waiting 30 s after its last outage, when it shared four cores with 192 spinning processes and a round of `scripts/check-black-box`. It does so on 4a702828 too.

## Cause
Not traced. The log shows that the kernel ignored 200 corrections of a size. Probably each answer comes so late that a newer notice has voided it, while every further correction takes another thread.

## Fix
None yet. It is open. Still to try: have one correction under way for each file at a time.

## Cost
None.

## Tests
None of its own.
