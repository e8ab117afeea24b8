# H42: losers that had gone kept a name for minutes

## How it showed
By reading the fix of H19, and then in a story. Two hundred sessions each lost a race for one name, and their credential was revoked. An honest rename onto that name had no answer after 40 s.
A farm whose mounts die together would do the same.

## Cause
The name was kept for each loser in turn, for a quarter of a read lease. A queue has up to 1,024.

## Fix
When one is passed over, so are all that have no link to the shard.

## Cost
A loser whose link is broken at that moment loses its place, and races again.

## Test
`losers_that_have_gone_keep_a_name_for_one_turn_and_not_for_one_each` in the shard's stories.
