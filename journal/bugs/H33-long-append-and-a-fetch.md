# H33. A long append and a fetch waited for each other

It came with the fix of [W11](W11-torn-appends.md), and needed no fault.

## How it showed
One process appended 70 MB in one call, or 300 kB in a container. Another on the same mount loaded from a mapping of the file's last page, and another mount wrote to the file. None of the three calls returned.

## Cause
The append kept the right to buffer until its call had ended. The other mount had asked for that right, so the fetch waited for it to be given up, with its page locked. And the append had to drop that page.

## Fix
While a call keeps other mounts out, its file's fetches go on under that right, as in the pause of a [take-back](H55-truncate-behind-a-take-back.md). If the right is wanted when the call ends, the pages are taken back once more.

## Cost
Such a take-back drops the pages once more.

## Tests
The case `long_append_waits_for_a_fetch_that_waits_for_its_end`.
