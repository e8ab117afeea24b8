# H7: each takeover began a dead mount's lease again

## How it showed
One of three servers was killed every 13 s. After 100 s, a dead mount's lease of 20 s still kept another mount's write waiting.

## Cause
Renewals are not logged, so a successor had to take every hold for just renewed.

## Fix
Once a holder has been unheard for a read lease and a half, or its hold unrenewed for half a write lease, the shard logs for how long (`Unheard`), and again after each read lease more.
A successor counts on from there once its grace has ended, but leaves the holder two read leases to find it.

That is safe only if no renewal has been answered since. So the renewal of such a hold is logged (`Heard`), and is not answered before the store has that. A deposed owner cannot do so.

## Cost
Two new edits, and two fields in a hold. A dead mount's holds are logged about eight times before they end. A shard that never serves for 3 s past its grace still makes no headway.

## Tests
`takeovers_do_not_begin_a_dead_writers_lease_again` and `a_writer_that_turns_up_after_a_long_silence_has_a_whole_lease_at_a_successor` in the shard's stories,
and the case `dead_mount_keeps_its_lease_while_a_server_keeps_crashing`.

## Attack
No way was found to end a lock sooner than a write lease after a confirmed renewal. A hold's silence moves with it, no renewal is answered while the log is refused, and witnesses cannot vouch for `Heard`,
which `the_renewal_of_a_hold_whose_silence_is_logged_is_not_answered_early` now checks. The shard's own renewal for a client that has no room to send one did overlook inherited silence, and now counts it.
