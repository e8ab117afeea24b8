# L17: `adopt` passed while servers ran

## How it showed
While the metadata was away, `adopt` took a copy of it. When the old metadata returned, its servers went on, and deleted blocks of the adopted copy.

## Cause
`adopt` compared anchors, and a shard whose log stands still rewrote the same bytes. Frozen servers write none. Nobody read `data/owner` again after starting.

## Fix
An anchor holds its writer's time, so each differs. Servers, gateways and `gc` reach the store through `Guarded`, which reads the superblock and `data/owner` every second, and ends a server or gateway when either names another id.
After a pause of the process or a failure of the store it lets no write pass before it has looked again. It deletes a block only within two seconds of a look, and `adopt` waits for that long after it has written `data/owner`.

## Cost
Two small reads a second for each server and gateway, and one more before the first write after a pause or a failure. An operation that had passed the check when its process froze can still land: stores have no write that depends on another object.

## Tests
The case `adopt_while_the_metadata_is_away`, and `procedures::a_restore_in_a_directory`, which adopts under frozen servers and a frozen gateway, as does its counterpart on RADOS.
