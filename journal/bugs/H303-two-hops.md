# H303: a mount two hops from its server waited without end

## How it showed
An independent check of calls under faults left a mount only server 2, and cut that from server 0. Nobody took shard 0 over, rightly, and its syncs never returned.

## Cause
A relay tried only its direct way.

## Fix
If the far server has not answered by that way within 0.2 s, it asks all other servers, and uses the first by which the far server answers. A bit in the route keeps the second relay from doing the same. TLS still runs from end to end.
A relay also gives up after a second now. It used to keep its seat for as long as Linux repeated the SYN.

## Cost
At most 16 such detours are sought at once by a server. Three hops are not tried: a mount that reaches any server of a connected majority needs two at most.

## Test
The two cases of H303. Our first fix was content with a direct connection that opened. Random cuts among five servers then stopped a rename for all of 16 s, in three runs of three, which led to the second case.
