# H2100: a replacement held up all calls of its mount for 5 s at a time

`baton-check` found this on the first day that it replaced mounts, in two rounds. A mount had just followed a dead one, and some of its calls were waiting out the dead one's write lease. Such a call is work in hand, so no pause could come to rest. The pauses grew to rounds of 5 s, and every other call of the mount was parked for each round. Calls that needed nothing of the dead mount took 4.2 to 5.1 s for each request, against a bound of 4 s.

The rule is that calls which wait for a silent mount delay no others.

| Option | Verdict |
|---|---|
| Shorten the longest round | A call makes several requests, and waits a round for each. So only a short pause keeps the bound |
| Make no longer pause while work from before the last one is in hand | It is exact, but work is only counted, and has no age. Not built |
| **Make only pauses of 2.55 s for the first 23 s, and then one long one** | Chosen. A replacement still gives up after 40 s |

A mount whose buffer takes over 2.55 s to store is now replaced after about 25 s, where it took 7. The long pause still passes the bound (H2102) if a call waits for over about 28 s, which takes an outage, a second fault or a longer write lease than the default.

The case `replacement_holds_up_all_calls_for_long_while_one_waits_for_a_silent_mount` fails without the change. With it, it passed 21 times, five side by side on a busy machine.
