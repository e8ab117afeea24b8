# Takeover, resignation and overload

## The problem
The fence makes a takeover safe whoever attempts it. But each one costs the shard's writers a read lease, so a wrong one is dear and a late
one is dearer. CephFS takes 20 to 33 s, or 8.5 tuned. We want the read lease and 2 s, with no monitor, and down to the last server alive.

## Who tries
| Option | Why not, or why |
|---|---|
| Watch each log in the store | Every server polls every shard, and a store that stalls looks like everybody's death |
| Heartbeats and a majority | Quick, and one broken cable deposes nobody. But a minority can never act, even when the others are dead |
| *Chosen:* heartbeats, and a pulse in the store | A majority acts at once. A minority acts if the others' pulses stand still while its own writes succeed |

The first two were weighed on paper. `cores/failover/tests/takeovers.rs` has a story for each case.

Pulses were first written all the time. Twenty-four idle servers then used 0.92 cores; with pulses only when something is amiss, and
heartbeats read in batches, 0.57 (`22f545e`). The warden's clock stands still while its process does, so that a server that wakes blames nobody.

Heartbeats have their own thread, so that a busy shard is never taken for dead. The price is that a stuck shard is nobody's to take over. A
server therefore ends itself if a shard's thread says nothing for half a minute.

## Where the time beyond the read lease went
A killed server cost an `fsync` 2.3 s, a paused one 3.1, and one without the store up to 3.7, of the 4 allowed. A change of names needs a few more round
trips, and passed the bound. The logs showed three things in a row: noticing (0.8 s of silence, or a second without the store), claim and replay (0.05 to 1 s
under load), and then a whole read lease from the fence. But the old owner's leases run from its last append, which is *before* the noticing.

| Option | Why not, or why |
|---|---|
| Notice sooner | A busy server would lose its shard for every hiccup |
| Read the log's tail at first suspicion, and count from then if it has not grown | More reads whenever anybody is late, and it saves only from the suspicion on |
| Have the host tell its peers what it has promised | Helps only a host that can still speak |
| *Chosen:* date each record, and put the same clock in the heartbeats (`6300060`) | No more requests. The successor works out the latest that its own clock can have shown then |

The first three were weighed on paper. Only the clocks' rates matter, as before, and a heartbeat that is slow only lengthens the wait. A successor that has heard
none counts from its replay. One thing stood in the way: a read of the claim also renewed readers, and leaves no trace. So that is now good for only 5/8 of a lease,
which the successor waits out from its own claim. The price is less slack for cached reads while [a log stalls](frozen-store-daemon.md).

Two smaller things. A server that could speak but not hear was given 0.8 s twice, once by itself and once by its peers. And a client looked for a successor only
between its tests of the way to the old host, which take a second if that is cut off.

That left a server that is cut from its peers and goes on appending until it is claimed. Now, when it misses most of them for 0.3 s or they say that they miss it, it
dates its records earlier, and so gives the shorter lease (`c1fc84a`). A false alarm costs some renewals and deposes nobody.

`baton-check run DIR --store rados --each-once --together 1 --faults F,F`: each fault twice, one run of each commit, at loads of 60 to 200 on 32 cores. The first run had
55 late calls, and the others none. A recorded change is up to three calls.

| Longest, in s | `fsync` at 9880edf | at 6300060 | Change at 9880edf | at 6300060 | at c1fc84a |
|---|---|---|---|---|---|
| Killed | 2.42 | 2.15 | 3.22 | 3.45 | |
| Paused | 3.25 | 2.14 | 4.98 | 2.76 | |
| Cut off | 3.25 | 2.15 | 5.09 | 2.82 | |
| Deaf to the store | 4.08 | 2.66 | 5.18 | 3.46 | |
| Mute to the store | 4.35 | 2.57 | 5.97 | 3.71 | |
| Deaf to its peers | 2.38 | 2.09 | 5.24 | 5.33 | 3.17, with an `fsync` of 1.38 |

The last column has [other fixes](time-bound.md) in it too. In the simulator, this one alone takes a rename from 2.8 s to 2.3.

**A wrong turn.** We first dropped a peer as soon as one heartbeat did not list us. A server that has just restarted lists nobody, and lost its shard in the middle of
claiming it. A story about something else caught that.

## Resignation
A returning server first took its shard back as if from a dead host, which stalled healthy clients for a read lease. But a host that is alive
knows what it has promised. It serves on, extends no lease beyond the latest that it has given, and then logs that. Its successor need not
wait. The longest `fsync` fell from 2.2 s to 70 ms (`c6497ee`). `SIGTERM` does the same.

`cargo run --release -p baton-testing --example takeover`: 32 writers, three servers, three rounds, on a machine at a load of 50 to 130.

| Longest `fsync`, ms, before the wait was moved | When it happens | When the servers return |
|---|---|---|
| The owner gets `SIGTERM` | 178, 222, 342 | 234, 64, 171 |
| The owner is killed | 2,776, 2,910, 3,093 | 878, 609, 36 |
| The owner is paused | 2,976, 2,978, 2,959 | 286, 208, 173 |
| Two of three are killed | 3,556, 3,551, 3,530 | 201, 470, 118 |
| Two of three are paused | 4,218, 4,227, 4,155 | 281, 156, 160 |

## Overload
We refuse nothing and keep no queue of our own. A link is read at most 64 KiB ahead, and not at all while its client is behind with the answers, so a
flood fills its own socket. Links are visited in turn for eight messages each, and renewals and acknowledgements go first within a link.
Changes wait once 48 MiB are dirty. We built no rival to this: shedding load would only turn into resends, since a client never gives up.

Lease traffic is first within its link, not among links, so a renewal waits one round of all busy links. That is 0.2 s with 4,300 flooding
clients, and was up to 1.7 s when the machine was badly crowded as well. The figures are in [docs/scale-failures.md](figures-of-the-three-failures.md).

## A client that is cut off from one healthy server
No takeover tells of that, so the client waited 2 s for TCP to give up, and half a second more for a direct dial, before it tried a relay. On an overloaded machine
the independent check timed three syncs at up to 4.3 s that way, against a bound of 4. A shorter patience for TCP would break links, and so empty caches, whenever a
network is congested. Instead, when a shard falls silent, the dialer tries both ways, and gives the link up only if the host refuses or ignores it and answers through
another server. That should take about 0.9 s. We reasoned this from the code: the logs do not show where those 4.3 s went.

## A minority that took itself for the majority
The independent check cut two of five servers off, and four changes of names took up to 4.15 s. The logs showed a healthy server deposed by one of the two.
That one had lost its three peers over a tenth of a second, as their last heartbeats aged. For that long it still had a majority, counting one peer that
was about to go, and most of that camp agreed that the other two were lost. The real majority then had to take the shard back, and its clients waited twice.
The same happened as the network healed. Our stories had always cut every link in one instant.

Now a majority camp deposes a server only if more than half of *all* servers have lost touch with it, which a minority can never bring about. The price is that a
bare majority must be unanimous, so it goes at the pace of its slowest heartbeat.

## A shard that was handed round
After a partition on separate machines had healed, a server took 15 s to get its shard back, and a move to that shard hung for over 10 s. We have no log of it, so the cause is inferred.
A shard refuses moves while it resigns. A returning server asks the host to resign, and then reads the claim. If that one read hangs, as on a connection to the store that has yet to
recover, another server takes the shard, and is asked to resign in its turn, until the read times out after 10 s. The monitor's tests, where resigning takes no time, counted 17 resignations in those 10 s.
A server now asks for nothing while its read is outstanding, which leaves one. The shard serves and takes moves meanwhile, but still comes back only once the store answers.
