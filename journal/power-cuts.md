# Do keepers keep every answer through cuts of power?

One machine cannot drop what has not been synced, so this took twelve: three keepers, three servers, three daemons of RADOS, a gateway, the monitor, and one of clients, which kept its power. It cost 11 core-hours.
The tester had not written the keepers. A cut kills a machine's programs without closing their connections, and drops the writes that they had not synced. It tears no block of 4 KiB, and keeps direct writes, which are most of Ceph's.

Two loads ran. One was the independent check, on four mounts and two library clients. The other was twelve threads that made, synced, renamed and removed names on all three shards, while directories moved every 2 s.
It recorded every answer, and a new mount then had to show exactly those names, with their contents.

| Fault, at dc8d66ed | The longest call of the twelve threads, s |
|---|--:|
| One keeper loses power; two do, for 7 s | 1.8; 1.7 |
| One keeper and all servers. The keeper comes back 12 s after them | 7.7 |
| Two keepers and all servers | 10.0 |
| All keepers, servers and daemons | 13.8 |
| The same, a second after the store was frozen, so that much is undrained | 14.5 |
| The same, and one keeper comes back 19 s after the rest | 27.3 |
| The same, and one keeper comes back with an empty disk | 11.6 |
| The same, while one keeper's disk is slow | 18.7 |
| All keepers and servers, and again a second after they have started | 17.6 |
| A keeper and a server are cut off from the others. Then that keeper and all servers lose power | 8.7 |
| Servers cannot hear two keepers. Then all of both lose power | 11.8 |
| One keeper's machine is destroyed, and another loses power with all servers. An empty one comes after 82 s | 87.2 |

Machines were started again 3 to 7 s after a cut, unless the row says otherwise.

**Nothing was lost.** All 25,938 answers held, and no call got an error. Of the check's 585,359 calls none was lost, stale or doubled, and `fsck` found nothing.
After 4de012d0, which changed when members are left out, 14,444 more answers held through five more such faults, one of them with a keeper's packets 60 ms late. Two others struck before that load had begun, and only met moves.

**The test can fail.** With keepers whose syncs did nothing, one cut of everything lost the last tenth of a second: six names were missing, and seven were back.

## What it found
- **Four of the check's calls passed their bound of 4 s,** by up to 3 s, all soon after a fault was mended. With no fault, a rename across shards took 442 ms at p50, where a `mkdir` took 22, and the check's saves took up to 10.5 s (H1741).
  We take it that each step of a transaction waited for a slow store. We did not measure that.
- **While shards waited only for a keeper, `status` first said that the store was unavailable,** and to mend it (P1740). 8e7c4d39 mended that.
- The last row waits although one keeper never stopped. That is as documented: a restarted keeper cannot know that its disk is no older copy.

[The night at full size](where-the-time-goes.md#the-cuts-of-power) also had a server, a keeper and a machine of the store lose power.
