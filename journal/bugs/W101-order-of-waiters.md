# W101: a move reorders the waiters for a lock

## How it showed
A tester of the shards found it. After one `baton move`, eight waiters for a `flock` were served as 4, 1, 6, 3, 0, 5, 2, 7. D38 promises their order. Each got the lock, and none together with another.

## Cause
The queue is neither logged nor carried by a move. Waiters join the new one when their own timers have them ask again.

## Fix
A move carries the queue. After a takeover each waiter says for how long it has waited, and that counts while the queue is younger than a read lease. No lock can be freed during the grace, so all have asked by then.
A liar can come first, but so can anybody who does not wait.

We thought of doing without the bundle, by giving no turn until all waiters had had time to ask again. Moves in quick succession would then have starved them.

After a resignation there is no grace, so a lock that is freed in the first half second goes to the oldest of those who have asked again.

## Test
`waiters_for_a_lock_keep_their_order_through_a_move_and_a_takeover`, in the simulator's `fairness.rs`, frees the lock both at once and later.
