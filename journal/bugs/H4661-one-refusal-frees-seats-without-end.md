# H4661: one refusal let another credential displace any number of idle links

Found by a run of the suite on a very busy machine: `the_connections_of_several_credentials_are_bounded_together_and_leave_room_for_another` gave 311 and 170 links, where the second credential's share is about 80.

## Cause
For two seconds after any refusal, idle links gave way for as long as their credential lacked room. Each seat that a second credential took made the first lack room again, though nobody had refused the second. On an idle machine the first links are too young to count as idle, so the test passed there.

## The rule, and the fix
Seats are taken back for callers that have been refused, and only as many as those need. A refusal asks for one wave: a sixty-fourth of the seats, and two more. Each connection that ends counts towards that, and the next refusal asks again. While callers with claims are being refused, idle links give way without that bound, as before.

We rejected making links count as idle later, which would only have moved the failure to a slower machine.

## Cost
A crowd without claims that is larger than one wave needs a refusal for each wave. Its callers call again anyway.

## Tests
That test, and `one_refusal_takes_back_seats_for_one_wave_however_many_others_call` in `seats.rs`.
