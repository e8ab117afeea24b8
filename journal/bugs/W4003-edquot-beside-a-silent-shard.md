# W4003: a write got `EDQUOT` in a volume that had room

**Found by** an independent test of the core.

## How it showed
A volume spanned two servers that were cut from each other. Its only file was removed at one, and a write at the other got `EDQUOT` a second later, while `df` showed the room.

## The cause
A census gives a shard up after half a read lease, and keeps its old tally. The refusal asked only whether each shard had ever been heard. So a timer turned doubt into an answer.

## The rule and the fix
Only a census that every shard has answered refuses a change. Otherwise the change waits for the next, as calls wait through any failure.
Letting it through would have made the quota void for as long as any server is away.

## Cost
At its quota, a change waits for a takeover or a relay that it used to fail without. Changes that have room do not wait.

## Test
`room_that_was_made_at_a_shard_which_is_then_cut_off_is_not_denied`, among the simulator's stories of volumes.
