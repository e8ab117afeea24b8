# H1702: a crowd's handshakes kept a healthy mount out until it expired

The slowness was known. An independent test of the system's limits found the loss, and gave it a case.

## How it showed
A server died, and 4,300 clients called a stand-in whose greeters had a twentieth of a core. A mount got no link for a write lease, and lost its unsynced writes.

## Cause
All handshakes under way shared the greeters, so they ended only after their callers had given up. Meanwhile the shard counted the time against holds whose clients were in that queue.

## The rule, and the fix
Time for which a server keeps a client waiting does not count against its claims. Callers now show a card before the handshake, sessions with holds have a lane of their own, handshakes are begun a few at a time, and a wait in the queue counts as a renewal.
[The design](../knowing-callers-before-the-handshake.md) has the options.

Two more ways to keep a mount out now count in the same way. A server hangs up on callers while the keepers have yet to vouch for its revocations, or while it does not know of a credential's renewal. And a busy shard can greet a link after its client has given it up.

## Cost
Nine bytes in each greeting with TLS, from wire 21. A quarter of a server's places is only for sessions with claims. Clients without claims still wait for as long as the greeters need.

## Tests
`stand_in_whose_handshakes_cannot_keep_up`, in which a dead mount must also lose its lock while the crowd stays, and the test of `overload.rs`.
