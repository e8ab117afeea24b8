# Slow starts under an emulated kernel

## The problem

In a full test run on 32 cores with a load average near 200, two cases under `scripts/in-kernel` failed with
"the cluster did not start". In one, the mounts came up 33 s after the servers. That had never happened at 799bf1cb.

## Wrong guesses

**A regression.** The suspects were the polling for requests, early dialling, the second fanotify group, witnesses,
the wait for servers, the socket threads and the idle mount's rest. These are the seconds that
`baton up DIR --servers 3 --mounts 3` took, with the binaries in turn and both guests on the same four busy cores:

| Linux | 799bf1cb | cedd0f16 |
|---|---|---|
| 6.1 | 16.2, 13.0, 11.3 | 16.4, 15.4, 8.9 |
| 6.12 | 16.0, 11.1, 13.9 | 14.8, 14.5, 7.6 |

They do not differ. The failure did not recur, so these runs do not rule out a rare stall.

**`baton up` gives up too soon.** It waits 90 s for the servers and 90 s more for the mounts. The cases' harness
ends any command after 60 s, so that limit came first. Neither has been changed.

## Where the time went

In a native profile of `baton up` and `baton down`, about 40% of the samples were in the jitter entropy source of AWS-LC.
It runs once in each process, before the first random byte, with or without TLS. Under emulation that is over a second
of computing, and a start pays it three times in a row: in the command, in the servers and in the mounts.

## The choice

`.cargo/config.toml` sets `AWS_LC_SYS_NO_JITTER_ENTROPY`. The library then takes its seed from the kernel, and
adds the processor's random instruction if there is one. With that change alone, on a less busy machine:

| Linux | With jitter | Without |
|---|---|---|
| 6.1 | 9.1, 8.3, 8.1 | 5.1, 7.4, 5.1 |
| 6.12 | 8.7, 9.0, 7.2 | 4.7, 4.3, 3.7 |

A mount's user time until it works fell from between 0.8 and 1.8 s to between 0.1 and 0.3 s.

The cost is that keys now rest on the kernel's generator. A build that needs a seed independent of it
can set the variable to 0 in its environment. [We have since done without the variable](one-program.md).

A guest whose cores are taken by other work can still miss the 60 s.
