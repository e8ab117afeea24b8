# H16. Two gateways that failed quickly stopped a share of all blocks for good

## How it showed
Two of three gateways lost their store, and said so at once. Syncs of some files never returned, although the third gateway and all servers were well.

## Cause
A trip ends after two routes have said that the store failed, and each retry ranked the same two first.

## Fix
The router remembers for a minute when each route last failed. After its first failure, a trip takes the route that has gone longest without one. So retries come to every route in turn, and
once the bad ones are known, the second attempt is a good one.

## Cost
A block whose own gateway fails quickly is still sent there first. While the store fails quickly for everybody, a mount connects to every gateway and server in turn.

## Tests
`retries_reach_the_one_route_that_works_and_then_go_to_it_at_the_second_attempt` in `cores/router`, and the case `two_of_three_gateways_lose_the_store`.

## Attack
A route that had been away was taken back only if its probe was about as quick as the others' last ones, even if those had since lost the store. So two quick gateways could still keep every block from a slower
server. A route that has failed in the last minute now sets no standard. `a_slow_route_that_was_away_is_taken_back_once_the_quick_ones_have_lost_the_store` shows it.
