# P305: a plain `unlink` of a contended name gave `ESTALE`

## How it showed
An independent test of a studio's programs had four mounts keep making and removing one lock file.

## Cause
By our reading: a removal that loses a race [starts again](W202-kernel-acts-on-what-it-found.md), and its second try is shown a double. The ledger took an absent name for the end of that try.
But if the kernel has the name, it asks once more after hearing that it is gone. If the name was back by then, the try got no double, and could lose again.

## Fix
An absent name ends a second try only if the caller is not seen to be revalidating it. That costs a look at its stack, in second tries alone.

## Test
The case `unlink_of_a_contended_name_gives_estale`. It rests on three races in a row, so it also passes at times without the fix.
