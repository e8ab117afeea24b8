# P4002. Waiters for a lock lost their order in a takeover

An independent test of the core found it. Seven waiters came 0.3 s apart, their server was stopped, and they got the lock in an order such as 2034156.

There were two causes. A successor's queue is empty, and gave a free lock to the first waiter whose timer ran out. After a resignation no grace covers that time. And a request that waited through the outage said how long its caller had waited when it was made, and kept that place.

The rule is that **a queue serves nobody until all who were in it can have said where they stood.** For half a read lease, a successor gives no turn for a file that had a lock when it took over, or for which somebody has waited since before that.
A client asks again at once if its answer was slow, and the shard then corrects its place. No message has changed, and a client of the last release corrects its place when it next asks.

The cost is that a call which waits for a lock on such a file is granted it up to half a read lease later after a takeover. A call that does not wait is not delayed.
We did not log the queue, which would cost an append for each waiter. A waiter that is silent for longer than that time still loses its turn, as it does without a takeover.

The case is `waiters_lose_their_order_in_a_takeover`.
