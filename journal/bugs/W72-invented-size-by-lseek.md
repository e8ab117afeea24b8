# W72. `lseek` gave an invented size

## How it showed
In the round `edges-options` with seed 4799, an `lseek` to the end waited through an expiry and an outage. It gave 32,769 for a file of 8,973 bytes.

## Cause
The kernel may ignore the answer for which an `lseek` waits, so the mount first takes [an invented size](W3-reads-that-do-not-ask.md) back by a call on itself. If that call failed, as one that has waited through an expiry can, the mount answered all the same.
The same could give the end from before another mount's truncate.

It showed again after that was mended, always just after a `chmod`. The mount keeps the kernel from taking in a greater size until the inode's lock shows that such a call has [cut the pages](W30-zeros-over-an-append.md).
But the `lseek` had that lock. If the file had grown, all of the mount's corrections were therefore ignored, and it gave up without a word.

## Fix
The call is made again, and after ten failures the `lseek` fails with `EIO`. That now holds for corrections that are ignored too. And an `lseek` that has the lock is itself the proof that the cut is over.
A `read` goes on, since its fetch looks at the size itself.

## Cost
A look in `/proc` for a `read` or an `lseek` that comes just after a change. And that error, which a caller that the mount cannot see gets for a `read` too.

## Tests
The cases `lseek_gives_an_invented_size_that_could_not_be_taken_back` and `lseek_after_a_chmod_gives_an_invented_size`.

## Attack
Random calls of `lseek` beside appends, truncates and `chmod` on three mounts, through short cuts, pauses and outages, gave no wrong end and no error.
