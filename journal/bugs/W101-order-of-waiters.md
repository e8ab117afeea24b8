# W101: a move reorders the waiters for a lock

This is open.

## How it showed
A tester of the shards found it. After one `baton move`, eight waiters for a `flock` were served as 4, 1, 6, 3, 0, 5, 2, 7. D38 promises their order. Each got the lock, and none together with another.

## Cause
The queue is neither logged nor carried by a move. Waiters join the new one when their own timers have them ask again.

## Fix
None has been tried. Each waiter could say for how long it has waited, and the queue be kept in that order. A thief could then always come first, and a lock that is freed just after the move would still go to whoever has asked by then.

## Test
`waiters_for_a_lock_keep_their_order_through_a_move`, in the simulator's `fairness.rs`, is expected to fail.
