# A balancer that is safe to leave on

## The problem
CephFS's balancer is off by default in later releases, because it moves directories back and forth and each move hurts. Our moves are
cheap, but not free: every client of a moved directory needs a link and a lease at one more server. The balancer must spread 24 hot
shots in 30 s, and otherwise do nothing.

## Three policies, on real servers
`cargo run --release -p baton-testing --example spread` starts 24 servers and plays three scenes of 40 s. The rivals are in `c05170b`,
chosen with `BATON_POLICY=hottest` or `eager`, and were removed in `eb1af1e`. One run each, on a machine at a load of 25 to 120.

- **Hottest:** every second, the hottest directory of the busiest server goes to the idlest.
- **Eager:** a whole plan at once, from the subtrees that best close each gap, as soon as there is a gap.
- **Reluctant:** the same plan, but only after 4 s of strain in a row, and what has moved rests for 30 s.

| | Hottest | Eager | Reluctant (kept) |
|---|---|---|---|
| 24 shots turn hot on one server: busiest within 25% of the mean after | never; 15 times the mean at 40 s | 8 s | 14 s |
| Moves for that, and the busiest over the mean afterwards | 24, and going on | 26; 1.09 to 1.14 | 23; 1.03 to 1.05 |
| Moves under steady load after that | | 0 | 0 |
| Every 2 s another shot has a burst: moves | 24 | **88** | 0 |
| One directory is hotter than all the rest together: moves | 21 | 14 | 3 |

The simple policy moves one leaf directory at a time, so it breaks shots up and never finishes. The eager one is 6 s quicker, and
pays for it by following every burst: 88 moves, after which the busiest server was still about three times the mean or more. A render
farm's load comes in bursts, so we took the 6 s. The reluctant policy's three moves took the hot directory's neighbours away from it.

## Rules that the first versions lacked
- **Load is kept by directory, not by server.** Otherwise an importer looks idle until its own figures warm up, and is given more.
- **Strain goes by each second's own figures.** A decayed average stays high after a burst, and makes it look sustained.
- **A move may carry at most 60% of the gap between its two servers.** That one rule is what leaves a too-hot directory alone.
- **A plan may be corrected twice.** Shots that one server throttled speed up unevenly on many, and by then no server is busy enough
  to start a new plan.
- **A move must carry 3% of a busy server's load.** The floor was 1% of the mean, and what is left after a wave has a tiny mean.
- **Busy means processor time.** Time spent in turns is, on a crowded machine, mostly a wait for a processor.

The first trial of the simple policy was unfair: it queued wishes that were out of date by their turn (`b76e62a`).

## A wave is over before any move can help
On separate machines, a night that began on one server took a minute to spread, and each wave then waited 10 s on that server. Our first thought was to react sooner.
But a wave is 14 jobs in a row, and each shot is hot for about two seconds. Even the eager policy would move them as they cooled.

So **the cold siblings of what has had to move are dealt out** (`b692a0f`). Once load has been moved out of three children of a directory, the balancer lists it every
five seconds, and gives each cold child to the next server in turn. A cold move disturbs nobody, and each child is dealt once, so nothing can flap. We did not place
every directory at `mkdir`: that would put a tree that `tar` unpacks on all servers, and make most renames span two.

At first "cold" meant too little load to be worth a move. A real night then dealt out the software's packages, which every client uses a little, so that each needed a link
to every server; on a machine at a load of 200 that night's median wait was 24 s, against 0.07 before, though much of that may have been the machine. Now cold means under ten requests a second, and an old child that is in use is left for good.

Reading the code for the minute showed two more things. Only eight moves were asked for at a time, and it takes a second or two to hear of each; now it is one for each server.
And a move that an overloaded exporter dropped still rested for 30 s; now it is planned again.

| `spread`, two runs each on one busy machine | Before | After |
|---|---|---|
| 24 hot shots: busiest within 30% of the mean after | 12, 10 s | 12, 10 s |
| A wave on 14 cold shots: busiest over the mean in its first 6 s | 13.4, 13.5 | 1.4, 1.4 |
| Moves during the wave and the 20 s after it | 34, 40 | 0, 0 |
| Moves before it | 23, 23 | 37, 37 |
| Moves for bursts | 0, 0 | 0, 0 |

So the wave was the flapping: it was chased, and then the chase was undone. The first version (`b692a0f`) had 2.4 and 1.4; the table is of `35120a5`. With so few moves the wider window gains nothing, and
[no real night on one machine](figures-on-many-machines.md#a-night-that-starts-on-one-server) is large enough to show it, so the minute is not shown to be gone. The pretend farm of `cores/balancer/tests/farm.rs`
has the full night, and dropped moves.

It costs subtrees, which every client keeps a map of, so dealing stops at 32 for each server. A rename between two such siblings now spans shards. And the first wave on a
cluster that has never been busy still meets one server.

## Limits
It weighs requests, not their cost, and takes all servers to be equally fast. It cannot split one directory. It runs beside shard 0
and keeps nothing durable, so after a takeover of that shard it starts measuring afresh, and has forgotten whose siblings to deal.

## Too many moves in a full night
On 24 separate servers with 4,300 clients, the balancer made about 80 moves in 100 s. Many were from servers with 1,300 to 3,000 requests a second, and each paused for 100 to 600 ms.
A correction of a plan could take load from any server above the mean. Now that server must have three quarters of what makes one busy. And a shard is busy at 80% of a processor, not half, which it uses at a few thousand requests a second just for being woken. Neither has been tried at that size.

We also tried to stop relieving a server once it is down to half of busy. That left one server with eleven times the mean in `shots_that_turn_hot_at_once_…`, so a busy server is still brought down to the mean.
