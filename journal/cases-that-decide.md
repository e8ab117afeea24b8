# Cases that say what they test, and always fail or always pass

## The problem
Every case was labelled by a bug, so nobody could tell which promises had none. And 37 cases were allowed both to fail and to pass, so they noticed neither a fix nor a worsening.

## Labels
A file has a default promise, and a case may name another. A language model chose the labels from each case's name, its symptom and its file's description. It read the bodies of only a few dozen.
One label a case keeps the table short, but hides that most cases also test B1 or B2, which therefore have none of their own.

The table has no totals, since every new case would change those, and any two changes would conflict. Two changes that each add a case to the same promise still merge into a wrong count, which the lint then finds.

## Cases that may fail or pass
A release build has no pause points, so all these are made from outside. Each changed case ran at least 20 times, several side by side on three cores of a machine at a load of 200 to 300. None ran on a quiet machine.

Twenty-one cases changed, although the subject of their commit says twenty-three.

| Case of | What it took | Now |
|---|---|---|
| H54, H114, H117, H207, H224, K62, P605, U31, U35, W108, H9's replay, and W4's traced append | Nothing. They had been marked out of caution | Always fails |
| K40 | It passed in half of its runs, since the `close` sent the write off before the freeze. The server is now frozen first, and killed with the write unread | Always fails |
| H9, two servers | It had passed in five runs of five, and tested nothing: its move needed a new connection too, and seems never to have been made. The move now comes first, and a new mount calls. With three servers that takes 3 s | Always fails |
| U6, W1005, H25's `sendfile` | A stall lets the mount store its writes, or the store has room for a moment. They try five or ten times | Always fails |
| W22 | We took it for certain, and it passed once in 20. We guess that the page was dropped just before the pause. It now waits for the stop, and tries five times | Always fails |
| W301, L470, U14 | These were judged to be no bugs, and the manual describes them. The cases now check what it says. That is looser by decision. W301's found [L2140](bugs/L2140-append-after-a-short-one.md) | Passes |

These stay as they were:

| Test of | Why |
|---|---|
| H31, H32, H55, K61, K63 | They need a thread that is starved inside the kernel, where no signal or tracer stops it, or are judged by the clock |
| H1504, K37, W420, W4's two running appends | The window is a few instructions wide. One of W4's showed in two runs of two, and the other in none |
| U21 | It showed in one run of two |
| H25's mapping | It passed in five runs of five, three of them without keepers. Its log is not kept refused, so that proves no fix |
| H23 on Linux 6.1, and the tests of `scripts/test-kernels` | We did not spend twenty emulated runs on them |
| H9's stuck request | It stood still for 3.06 to 3.58 s, against a bound of 3 s |
| The seeds of H118 and K61 | Any change of a core gives a seed another run |

## Two tests that were timed
**H92.** Its cases had gone from a bound of 2 s to long leases and 28 s, which missed a shorter stall. They stay, and two more have the old leases, load and bound. Those go by a clock that takes off all the time that any thread of the cluster or the case has waited for a processor.
We turned down counting a bystander's calls, since a stall of the whole mount would stop that clock too.

The price is that a busy machine sees less. At a load of 320 the clock ran backward under the load, and a planted freeze of 3.5 s was seen in one run of three. At a load of about 200, no call took even a second by the wall in 48 runs, so we expect a quiet machine to keep the bound too. We had no build from before the fix at hand.

**Floods.** A renewal had to take under a second, and once took 1.2 s on a busy machine. It now may wait for under a second of the server's processor time, which on a quiet machine is no more. It waits for about 30 ms. With 1.2 s of work planted in one renewal, the test failed.
It no longer sees a server that sleeps for a second. Counting the floods' answers would have missed work for the flood that reads none.

## The lists of bugs
`scripts/check-known-issues` compares them with the expected failures. At first it found three expected failures that no list had, which were W301, L470 and U14. It also found 19 listed bugs that had no test and did not say so.
