# L711: a shorter log was served although another server knew better

## How it showed
The store went back, and a server whose note was as old served it. One with a newer note merely refused to start, or joined once the log had grown past its mark. An independent test of stores that go back found it.

## Cause
A server's knowledge stopped only that server. And a mark was only a position, which any later record satisfied, even under the same term: a store that goes back draws its terms again.

## Fix
**A server that has seen a log go further stops everybody, through the store** (`nodes/server/src/high_water/`). A mark has a term, and that of a server's own term has the date of its fence, which is never trimmed.
A server compares its marks with the store as it starts, when a shard changes hands, and while a host is silent.

- If the log is short, it raises the anchor. Nobody then starts that shard, and putting the records back still repairs it.
- If another record is in the mark's place, or the note of the end rises below the mark, it swaps that note for an *objection*. The owner's [next swap](L710-sync-on-a-log-with-a-gap.md) fails, and every replay takes its fences for having grown over lost records.

An objection is an ordinary note with the term before its generation's first, so the format is as it was. It keeps the note's position, so `adopt` does not take the copy for incomplete.
Telling the others by a message would need a new wire, and would miss those that are cut off or start later.

## Cost
A few reads by each server at each takeover, and three times a second for a shard without a host. A server that refuses its store takes a read lease longer to end.
A server that has served an image, and comes back to the original with its note, stops the original's shards. Nothing tells it which course is the true one.

## What is left
The ignorant server serves until the other has looked. A fork is missed if the new course has trimmed its log past the mark, and has no record where the old fence was.

## Tests
The case `server_that_knows_better_comes_after_one_that_does_not`, and the story `a_log_that_has_grown_over_a_mark_is_refused_and_an_objection_stops_everybody`.
