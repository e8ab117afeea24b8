# H606. Servers that all came back at new addresses stranded every mount

An independent test of the core found it. It is fixed for a cluster with a gateway, and open for one without.

## How it showed
All three servers were killed, and started under their names at other addresses. A running mount's `fsync` never returned. It did if one server kept its address.

## Cause
A client asked only its seeds and the servers that it knew for the roster.

## Fix
Gateways read the roster from the store. While no server answers, a client asks one of them about every four seconds. It does so with `Watch`, which a gateway of an earlier release refuses.
The first draft had gateways answer surveys. A gateway at a dead server's address would then have told clients old news of takeovers.

## What is left
With no gateway, or if the gateways have moved too, the mount waits until a server is at an address or host name that it knows. Nothing is lost before its write lease ends.
A mount with direct access could read the roster only where metadata and data share a store. We have not built that.

## Cost
While no server answers, each client greets a gateway every four seconds.

## Tests
`all_servers_move_beside_a_gateway` failed without the fix. `all_servers_move_with_no_gateway` is expected to fail.
