# L4321: on a slow machine, a stranger's flood kept a mount out until it expired

Found by a user's run of the suite on a slow machine, in which two of [S9](S9-idle-strangers.md)'s cases failed.

## How it showed
A server was killed beside a stranger with 9,000 connections. The mount got no link for over 30 s, and its `fsync` gave `EIO`.

## Cause
With all places taken, the server accepted one caller, told one greeting to give way, and waited for its place. That took three hand-overs between threads for each caller, one caller at a time.
With the server's threads at a niceness of 5 beside busy loops, it accepted about 1,000 a second, and the kernel's queue stayed at its 4,096. An honest caller's first packet was dropped, or it waited there for longer than it waits for a greeting. The `fsync` took 11.6 s.
At a niceness of 7 the mount never got in. The shard knew of none of this, and counted the time.

## The rule, and the fix
Nobody waits where the server cannot see who it is. Every caller is accepted at once into a lobby of up to 16,384, and the accepting task waits for no other thread. Whoever has not begun a handshake takes no place and no greeter.
If the lobby is full, the oldest gives way of the largest group that has come equally far, and a session with claims never does. If the kernel's queue gets a second old all the same, the shard's clocks stand still for that long.
[The design](../knowing-callers-before-the-handshake.md) has the rest.

Our first lobby had an eighth of the descriptors, which was 2,500. The stranger then called again for each connection that gave way, a server with a tenth of a core could not keep up with that, and the case still failed. So the lobby now also has the descriptors of all free seats.
A stranger that began its handshakes still won against the next version. Each of its 9,000 callers was looked at every 0.4 s, and only a mount's links showed its card, so its surveys stood behind them all. We mended both at once.

## What remains (H4325)
With a limit of 512 open files, a crowd of 700 on busy cores pushes itself out of the small lobby, and hardly any of it gets in. Mounts with claims are served, and a dead one expires.
We tried letting each caller stay for a second. The crowd then got its seats, but the kernel's queue stayed at 2,000, the server counted as deaf, and the case had not ended after a minute. We took that back. A shorter stay is untried.

## Cost
A sixteenth of the limit on open files. In a flood, a caller that says too little is closed after 30 s and not 5, since it would only call again. An honest wave that is larger than the lobby has some of its callers dial again, where they waited in the kernel.

## Tests
`a_stranger_with_many_addresses_at_a_slow_server` and `a_stranger_that_begins_its_handshakes_at_a_slow_server`, which also want a dead mount's lock to pass on during the flood, and the test of `lobby.rs`.
