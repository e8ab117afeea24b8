# S6: any user could hide a file from a mount's listings

## How it showed
A failed `stat` of a name with the same hash as a real one removed the real one from that mount's listings.

## Cause
The client cached names by hash, and let the absent name take the listed one's place. It likewise forgot that the kernel had one name once it learnt of its twin, so no revocation reached it.

## Fix
A listing answers for no name whose hash belongs to another. A name that takes a twin's place has the kernel drop that twin.

## Cost
Each lookup of such a twin asks the shard.

## Tests
`a_name_with_the_hash_of_another_does_not_hide_it_from_a_listing` and `…_does_not_keep_it_in_the_upper_cache` in the client's stories, and the case `a_stat_hides_a_file_from_every_listing`.
