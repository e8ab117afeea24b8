# W72. `lseek` gave an invented size

## How it showed
In the round `edges-options` with seed 4799, an `lseek` to the end waited through an expiry and an outage. It gave 32,769 for a file of 8,973 bytes.

## Cause
The kernel may ignore the answer for which an `lseek` waits, so the mount first takes [an invented size](W3-reads-that-do-not-ask.md) back by a call on itself. If that call failed, as one that has waited through an expiry can, the mount answered all the same.
That this is what happened in that round is our reading of its log. The same could give the end from before another mount's truncate.

## Fix
The call is made again, and after ten failures the `lseek` fails with `EIO`. A `read` goes on, since its fetch looks at the size itself.

## Cost
None but that error, which a caller that the mount cannot see gets for a `read` too.

## Test
The case `lseek_gives_an_invented_size_that_could_not_be_taken_back`.
