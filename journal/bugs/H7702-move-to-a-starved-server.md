# H7702: a hot directory is moved to a starved server

**Found** by a developer, in both nights of [the fifth table](../where-the-time-goes.md#moves-to-a-starved-server-h7702), which has the figures. **It is open,** and costs only time.

**Cause.** `baton move` obeys, whatever the importer's speed. A job's 1,980 clients then turn to a machine that gets a quarter of its processors, and whose tunnel cannot carry their packets. New connections to it fail, also those of other servers.
One such move paused for 8.4 s, one importer lost its shard while it lived, and the job's tasks waited 11 to 13 s at the median.

| Option, none of them built | |
|---|---|
| Refuse or put off a move to a slow server | It would spare these runs, but by dropping moves that the night is meant to make. A server can also turn slow with the job on it |
| Let the balancer take a hot directory from a slow server in a wave too | Such moves took 0.4 to 1 s, and one was dropped. It is the smallest change, and needs a run at full size |
| Send the bundle on a link that stands | It would mend the long pause if that was a failed handshake, which we have not shown |

**Test.** There is none. One machine has no host that takes one server's processors, nor a tunnel that then drops its packets.
