# Why a successor still waits out the read lease

## The problem
A successor serves 0.1 s after a server is killed, and 1 s after it freezes. But it does not know who caches what, so changes wait until the old owner's leases have ended. We wanted 2.3 s for the longest task, and 1 s where no dead client is involved.

`baton bench faults` on six RADOS daemons, with 40 clients and each fault twice, on a machine at a load of over 100:

| Longest task, s | Killed | Frozen |
|---|---|---|
| Nothing | 0.07, 0.08 | |
| The shot's server | 2.1, 2.2 | 2.2, 2.7 |
| A gateway | 0.10, 0.23 | 0.17, 0.20 |
| A daemon of the store | 0.24, 0.16 | [about 5](hedging.md) |

Each fault of a server caused one takeover, and no other fault caused any. We did not trace the 2.7 s.

## Options
These were weighed on paper, and none was modelled or built.

| Option | Cost |
|---|---|
| Record each grant before it is made | Every uncached read waits for the witnesses or the store |
| Record only which sessions have a lease, and end the wait once all of them have linked to the successor | A render node starts a task every 6 s, and a lease lasts 2. So most tasks would wait for that at each of four shards: 3 to 6 ms with round trips of 0.8 to 1.6 ms. One slow client keeps the whole wait |
| Take a refused connection as proof that the owner is dead | A firewall refuses too, so that is a guess. And clients' leases outlive their server |
| A shorter read lease | More renewals. Operators can already choose that |
| Let through at once the changes that nobody can have cached, as of a new name in a busy directory | The old owner may only be cut off, and answers reads until its own lease ends. That is 1.15 s after the claim, so a task would still wait 1.3 s after a kill, and 2.05 s after a freeze |

## A frozen server
It is claimed after 0.9 s. The lease on a read of the claim was ⅝ *R*, so it ended at 2.18 s, later than the 2.04 s of the last append's. It is now 9/16 *R*, and the two end together.
That gain is by arithmetic. Nine freezes at a load of 150 gave 2.14 to 2.63 s with a median of 2.32, which cannot show it. The rest is the backlog of a wave.

## The choice
We keep the wait. At full size one death delays 1,400 tasks, or 7,000 in a wave, and the second option would save each about a second. A night of eight hours has 34 million tasks, which would each pay 3 ms or more.
That is at least fourteen times the time saved by one death, and it falls on the 99th percentile, which a death does not reach.
