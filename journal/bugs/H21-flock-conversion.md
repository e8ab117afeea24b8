# H21: two `flock`s that became exclusive waited for each other

## How it showed
Two processes held a shared `flock`, and both asked for an exclusive one. Both waited for ever, and so did every later writer.

## Cause
The shared lock was kept during the wait, which is right only for `fcntl`. Linux gives up a `flock` that it cannot convert at once.

## Fix
The client library does the same, whether or not the call waits. A conversion that nothing is in the way of is still one step.

## Cost
One more request for a conversion that is refused.

## Tests
The case `two_flocks_become_exclusive`, and `locks::a_shared_flock_that_cannot_become_exclusive_is_given_up`.

## Attack
With a rival waiting on another mount, the holder of an exclusive `flock` asked for it again, with and without waiting, made it shared, and made it exclusive again. The rival never got the lock.
