# H19: a dead mount kept its turn to rename

## How it showed
A mount lost a race for a name, and was frozen. While somebody went on creating and removing that name, no other rename onto it ended.

## Cause
The name is kept for the first loser for a quarter of a read lease. Any change of the name started that time again.

## Fix
The time starts again only when the first loser has had its turn, has left, or has been passed over.

## Cost
None.

## Tests
`a_loser_that_stays_away_loses_its_turn_however_often_the_name_changes` in the shard's stories, and the case `rename_behind_a_dead_loser`.
