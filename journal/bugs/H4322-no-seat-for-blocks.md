# H4322: a mount could not store its blocks while idle links had all seats

Found by reading, in the search for other ways to cause [L3503](L3503-stand-in-expires-those-it-refuses.md). The test of the system's limits had seen tasks wait for 53 s after a gateway's death.

## Cause
Gateways and servers gave seats for blocks to whoever came first, and never took one back. A mount whose link had broken could not sync for as long as the others stayed.

## The rule, and the fix
A client that has something to lose gets in. A gateway knows of no holds, so from wire 21 a client says that it has blocks to store (`Purpose::Uploads`), and that earns a seat of the reserve.
It keeps the seat by storing. Idle links give way to anybody, and links that only read give way to one that stores. A client that lies gains only within its own credential's share.

We rejected admitting every link to the reserve on trial, since a crowd of readers would then keep it full.

## Cost
While a gateway is full, a client that has been idle for two seconds may have to dial again. A mount of release 0.3.0 gets only the seats that idle links give up.

## Test
`every_way_for_blocks_is_full`.
