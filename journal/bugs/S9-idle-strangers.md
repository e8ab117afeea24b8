# S9: a stranger's idle sockets turned one crash into an outage

## How it showed
With 9,000 silent connections at each surviving server, no mount reached the successor of a server that was killed.

## Cause
Each connection kept one of the 4,096 places for greetings for five seconds, and honest callers queued behind them in the kernel.

## Fix
When every place is taken, the oldest from an address that has many and from which nobody has got in for 2 s gives way to the next caller.
Once callers have waited for 2 s while next to nobody got in, one that says nothing gives way, or else the oldest, whatever its address. That ends when no caller has had to wait for a second.
Handshakes of an honest wave are not broken off, since that would only make more work. A first version gave a new address no time to get anybody in, and dropped some of 300 honest callers in `--test floods`. Relays are shared among addresses.

**Not prevented:** a stranger with many addresses, who can fill every place in the time of one handshake, still keeps callers out.

## Cost
The first callers after a stranger's arrival wait for about 2 s, and an honest one may have to dial again while it is there. A server carries about 16,000 relays at most.

## Tests
The tests of `nodes/server/src/greetings.rs`, and the cases `a_silent_stranger_turns_a_crash_into_an_outage`, `a_stranger_that_begins_to_speak`, `…_from_many_addresses`, `…_from_the_same_address` and `a_silent_stranger_with_many_addresses`.

## Attack
The first fix dropped the oldest greeting for a whole minute once half of them had been stuck. So a stranger who had long gone still cost a wave of 300 honest callers some of its connections, which
`no_caller_of_a_wave_is_dropped_because_a_stranger_has_been_there` in `--test floods` shows. By its rules the same followed from a freeze of the server, or from a few slow greetings while callers who had got in kept the other places.
It also dropped honest callers that it took 0.1 s to hear, and a stranger could put it off by hanging up every second. Now the rule asks whether anybody is getting in. The tests of `greetings.rs` have each of these.
