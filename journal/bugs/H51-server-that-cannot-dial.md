# H51. A server that could make no new connections kept its shard

## How it showed
One server of three could be dialled, but its own dials were lost, as when a machine has run out of ports. After another shard had changed hands, a rename between the two never returned.

## Cause
Its old connections carried its heartbeats, and the others' checks ([H9](H9-server-that-cannot-work.md)) reached it. It saw that its own checks all failed, but did nothing, since the others might all have been at fault.

## Fix
A server whose check of another fails tells the rest. They check that one at once, and say if they succeed. If one does, the fault is not there, and the first server ends its heartbeats however many it cannot dial.
So it loses its shards as if it were cut off (`nodes/server/src/gossip.rs`).

## Cost
Three new messages between servers, in wire version 13. Of two servers, neither can tell whose fault it is.

## Tests
The case `server_makes_no_new_connections`.

## Attack
When two servers of three took no new connections, nobody vouched for them, and no shard changed hands. A server with no free ports lost its shard within 3 s.
When a fault of all new connections ended, checks that had begun before its end could cost one server its shard. So a verdict that rests on what has only just been learnt takes one more check.
No shard changed hands when all new connections or all large packets were lost for 1 to 4 s, or when one server was cut off for 0.5 s. Nor did any when its link was saturated, or carried only 500 kbit/s.
At 250 kbit/s two checks failed, and the shard still stayed.

## A farewell that came too soon
The case failed in one full run, and in one of 32 runs by itself. In both, the server that could not dial had said farewell to one peer only. It could then no longer ask that peer about the other, so nobody vouched for the other, which went on hearing it. It kept its shard, and the rename waited for good.
One answer now counts for every server that it cannot dial, and a greeting that succeeds forgets that answer.
