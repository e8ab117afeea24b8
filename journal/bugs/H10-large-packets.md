# H10. An export was never imported if large packets were lost

## How it showed
With packets over 1,400 bytes lost between two servers, the offer of a move arrived and its bundle never did. Nobody served the directory, although a third server could have relayed.

## Cause
A relay was tried only if the connection could not be opened. One that opened and then timed out was dialled in the same way again. Clients' links did the same.

## Fix
A way is tried with an echo of 10,000 bytes when a connection or a greeting on it times out, or when a client's links on it have been silent for a second. If the host twice answers through a relay
while the direct echo is still missing, the direct way is shunned until an echo gets through it (`io/net/src/dialer/ways.rs`). The relay that worked last is tried first.

## Cost
`Purpose::Echo` is new, so the wire's version is 11. A client whose shard is silent sends one such echo a second. Two servers alone have no relay.

## Tests
`a_way_that_opens_and_then_loses_what_is_large_is_given_up_for_a_relay` in `io/net/tests/dialling.rs`, and the cases `large_packets_lost_on_the_way_to_a_mount` and `large_packets_lost_between_two_servers`.
