# Knowing a caller before its handshake (H1702, L4321)

## The problem
A server that is behind with its callers must not expire a client that is waiting for it, and must still expire a dead one. It learned who a caller was only after the TLS handshake, which is the very thing that it is behind with.
So every rule that it could have had was about all clients at once.

## Options
| Option | Verdict |
|---|---|
| Stop all holds' clocks while the server says that it is overloaded | A lasting crowd, or any stranger, would keep a dead mount's locks for ever |
| The same, with a cap | Then a healthy mount expires at the cap. No time is right for both |
| Prefer the addresses from which clients have got in | A successor has seen none of them, and relays, NAT and a stranger on the same machine defeat it |
| A signed ticket from the last server | It proves more than a session's id, but can be replayed just as well, and needs renewing |
| The session in the TLS greeting's list of protocols | It needs no new wire, but the server must buffer and parse up to 64 KiB for each stranger |
| **Nine bytes before the handshake that name the session** | Chosen |

## The design
The server accepts every connection at once into a lobby, where a caller costs a socket and a small task. It reads the preamble and the card there, with no cryptography.
A card that names a session with holds leads to a lane and places of its own. While such a caller waits for the server, the shard counts it as heard. A dead client shows no card, so it expires in any crowd.

Each lane lets only 16 handshakes wait for a greeter, so those that have begun are finished before more begin. A turn ends when the greeter has done what it can without the caller, so a slow caller holds up nobody.

All clocks stop only while the server cannot tell who waits: the kernel's queue is over a second old, or callers without cards have waited a second and a client without one has got in within a minute.
Those are clients of wire 20, and clients without TLS. A stranger cannot get in, so it cannot bring that about by speaking wire 20.

## What a card does not prove
It travels in the clear, and other clients can see sessions' ids. Whoever knows one can have eight calls in the lane for claims. If it can also keep the greeters behind, it keeps that session's holds alive for as long.
A card gives no right and no seat: those follow from the handshake and the session's secret.

## Wrong guesses
We first tried to repeat the failures of S9's cases with sixteen busy loops on four cores. The old build passed, since a thread that wakes soon displaces a busy one of the same priority. It took a lower priority to make each hand-over slow.
We first told the shard of a refusal through its queue of commands, which a crowd can fill. It is now a set that the shard takes five times a second.
