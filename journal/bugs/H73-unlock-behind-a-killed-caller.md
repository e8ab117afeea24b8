# H73. An unlock waited until a full store had room

## How it showed
The check under faults found it, once. An unlock began 1.6 s after the store had filled up and took 8.24 s, against a bound of 4 s. It succeeded 0.8 s after the store had room again.
Just before, a process on the same mount had been killed in a commit.

## Cause
Since the fix of [L10](L10-killed-callers.md) a mount gives up no lock until a killed caller's change has been answered, for half a write lease at most. If the shard had accepted that change in the first second of the refusal, no answer could come.
So it takes a kill within that second. The simulator shows this wait. It fits the one sighting, of which we have no trace.

## Fix
The mount waits no longer once the only shard that has had the change says that it has dropped it, and cannot tell its fate. That shard will not accept it anew.
If it has accepted it, the fix of [L69](L69-failed-change-after-its-lock.md) keeps the lock's next holder from reading the older state, which no wait of half a lease could.
A change that has gone by several links is waited for as before, since another shard may have a copy. That takes a move or a takeover besides.

## Cost
None.

## Tests
`an_unlock_does_not_wait_for_a_killed_callers_change_that_the_store_refuses` in the simulator's `expiry.rs`.
`an_unlock_does_not_wait_for_a_killed_callers_change_that_has_met_a_move` there is expected to fail. Its unlock takes 9.8 s.

## Attack
Three dozen callers were killed in their changes 0.4 s after the store began to refuse one or two logs. In seven runs the unlock, at another shard, returned within 0.01 s, and the lock's next holder was not shown the state before a change that was made later.
