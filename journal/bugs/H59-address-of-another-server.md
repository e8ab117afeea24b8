# H59. A mount hung if one server's address led it to another

## How it showed
For one mount only, the address of one server led to a second, as a name does that is out of date on one machine. A create on the first server's shard had not returned after 30 s.

## Cause
The second server sent the mount on to the first, for ever. That was no failure, so no relay was tried, and any server would have answered the echo that tests a way.

## Fix
An echo names its server, and any other turns it away. A way is also tested if whoever answers there refuses, or sends the caller on to the very server that it has dialled. The rest is as in [H10](H10-large-packets.md).

## Cost
`Purpose::Echo` has a new field, in wire version 13. A client that dials a server which has yet to start its shard sends it an echo.

## Tests
`a_way_that_leads_to_another_server_is_given_up_for_a_relay` in `io/net/tests/dialling.rs`.

## Attack
The test fails if only a timeout has a way tested.
