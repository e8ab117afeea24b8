# H13. Heartbeats went to an old address for ever

## How it showed
After two servers had swapped addresses, one never heard the others again, and never had its shard back.

## Cause
A connection for heartbeats outlived a change of the roster, and its `Hello` did not say whom it was for.

## Fix
The `Hello` for heartbeats and for a witness names its server, and any other turns it away. Each server also dials every other afresh now and then, and starts its heartbeats anew if another
process answers there. That covers a frozen predecessor, and a name that has come to mean another machine.

## Cost
Two purposes have a new field, so the wire's version is 11. A server makes a short connection to each other once a second, and at most ten a second in all.

## Tests
The cases `frozen_server_replaced_at_another_address` and `two_servers_swap_addresses`.
