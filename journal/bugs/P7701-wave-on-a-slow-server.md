# P7701: a wave finds its shot on a server that is known to be slow

**Found** by a developer, in [a night at full size](../wave-on-machines.md) at b1a56ce7. Its p99 was 12.8 s, and all of the last 1% were tasks of one shot, whose median task waited 12 s. Those of the other thirteen waited 1 to 4.

**Cause.** From 45 s on, the host of one server left it a quarter of the processor time that it wanted. The server said so at 47 s, and the balancer gave it nothing more. But it took away only load that it could measure, and a wave's shot has none until it is too late.
The night's own move also put `textures` there at 72 s, which the balancer left alone as somebody else's choice. At 82 s the shot's 1,980 tasks came. The server answered 2,000 to 10,000 requests a second where others answer 17,000, and a bare round trip to it took 40 to 130 ms.
Its queue was for packets, so the shard looked 35 to 75% busy. The balancer asked it to move the shot at 84 s, and that move was dropped. The job's 30,000 requests and those for the textures took it until 95 s.

We first took it for the shard of the assets, which was 86% busy then. That one had a healthy host, and was relieved within two seconds.

**Fix.** A slow server is emptied, of cold subtrees too, whoever has put them there. Only pins hold. A subtree goes only to a server that is not busy with it, so a full cluster keeps the use of its slow servers. In a wave only cold ones move.
Cold ones weigh nothing, so they go to the server with the fewest. In three nights, 13 of 72 servers fell below half speed for 5 s or more, and the worst stayed there for 20 to 80 s, so the moves are in time.

Our first version moved a full server's load at the balancer's start, when all looks cold. It now waits 4 s. The second sent every cold shot to the owner of `shots`, where each merged into its parent and was no longer counted.

**Cost.** One more move for each subtree of a server that turns slow, and `baton move` to such a server does not last. The wire is unchanged, so these moves are reported as any other for balance. A server that turns slow within a wave still holds its job up, and so does one to which the shot is moved then.
[At full size](../where-the-time-goes.md#moves-to-a-starved-server-h7702), on busier hosts, it made 70 to 100 more moves in a night, and those runs could not show a gain.

**Tests.** `a_server_that_turns_slow_is_emptied_before_a_wave_finds_its_cold_shots` and the two after it, in the balancer's `farm` tests.
