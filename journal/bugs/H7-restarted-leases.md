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
Two new edits, and two fields in a hold. A dead mount's holds are logged about eight times before they end, and more often after a takeover.

## Tests
`takeovers_do_not_begin_a_dead_writers_lease_again` and `a_writer_that_turns_up_after_a_long_silence_has_a_whole_lease_at_a_successor` in the shard's stories,
and the case `dead_mount_keeps_its_lease_while_a_server_keeps_crashing`.

## Attack
No way was found to end a lock sooner than a write lease after a confirmed renewal. A hold's silence moves with it, no renewal is answered while the log is refused, and witnesses cannot vouch for `Heard`,
which `the_renewal_of_a_hold_whose_silence_is_logged_is_not_answered_early` now checks. The shard's own renewal for a client that has no room to send one did overlook inherited silence, and now counts it.

## Servers that each fail within seconds
Those still made no headway, for two reasons. A successor logged nothing before it had served for 3 s past its grace, and each one left the holder two read leases anew.

- A successor logs the silence of a session that it has not heard at all an eighth of a read lease after its grace, and then whenever its own part of that silence has grown by half.
- The two read leases are given once, and successors use them up between them. Only one that has inherited all but those logs more.

So a live mount that has not linked by then has its holds logged twice more, as `Unheard` and as `Heard`. A term that ends within about a quarter of a read lease of its grace counts for nothing.
The tests are `nor_do_servers_that_each_fail_within_a_second_of_their_grace` and `a_writer_whose_lease_is_all_but_over_has_two_read_leases_to_find_a_successor`.

With a write lease of 6 s, all three servers were killed and started again 22 times in a minute. A live mount with two locks and buffered writes did not expire, and lost nothing.
