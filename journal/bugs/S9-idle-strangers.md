# S9: a stranger's idle sockets turned one crash into an outage

## How it showed
With 9,000 silent connections at each surviving server, no mount reached the successor of a server that was killed.

## Cause
Each connection kept one of the 4,096 places for greetings for five seconds, and honest callers queued behind them in the kernel.

## Fix
When every place is taken, one gives way to the next caller: the oldest from an address that has many and from which nobody has got in for 2 s, or else one that says nothing.
Once half of all have been stuck for 2 s, the oldest gives way for a minute, whatever its address.
Handshakes of an honest wave are not broken off, since that would only make more work. A first version gave a new address no time to get anybody in, and dropped some of 300 honest callers in `--test floods`. Relays are shared among addresses.

**Not prevented:** a stranger with many addresses, who can fill every place in the time of one handshake, still keeps callers out.

## Cost
An honest caller that says nothing for 0.1 s while all places are taken must dial again. A server carries about 16,000 relays at most.

## Tests
The tests of `nodes/server/src/greetings.rs`, and the cases `a_silent_stranger_turns_a_crash_into_an_outage`, `a_stranger_that_begins_to_speak`, `…_from_many_addresses`, `…_from_the_same_address` and `a_silent_stranger_with_many_addresses`.
