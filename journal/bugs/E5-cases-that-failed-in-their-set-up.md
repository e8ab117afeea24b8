# E5. Two cases failed now and then in their set-up

## How it showed
`frozen_relay_between_servers` failed once in CI with "a server did not start", after 3 s of a wait of 30. `syncfs_aborts_the_mount` failed once on a busy machine with "No such process".

## Cause
A server hears of a new one a moment after it has joined, and `baton status` takes its list from any server. So for a tenth of a second, one `status` can list a new server and the next omit it: we saw that twice in about 110 joins.
The case's `wait_for` asked once more after it had seen what it waited for, and returned the second answer.

The other case lists a mount's threads and then moves each, and one had ended meanwhile.

## Fix
`wait_for` returns what it saw, and a lab waits until every server lists every other. `threads_of` leaves out a thread that has ended. Each case also has a network namespace now, so that none can take a port which another's dead server will want back.
No limit, fault or workload has changed.

## Cost
None.

## Tests
The two cases themselves.
