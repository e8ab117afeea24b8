# An idle mount

## The problem
A mount that had been used once took 14 to 22 ms of CPU a second for ever. It read every process's working directory each second, a dozen timers woke it,
and it made a TLS connection every four seconds to ask for the roster. The aim was 1 ms and five wakes.

## What each change gained
One mount with TLS and gateways, 25 s after it had read a small tree and written a file. Each figure is from `schedstat`, over 10 s, with the deputy and the watchdog. They are single runs on a busy machine.

| | ms a second | Wakes a second |
|---|---|---|
| Before | 22.4 | 137 |
| No search for working directories once three read leases have passed without a request | 15.7 less | 6 fewer |
| The sweeps and the dialer's watches rest | 3.0 less | 51 fewer |
| The deputy rests | 1.7 less | 36 fewer |
| The gate's keeper and the watch of directories rest | 0.5 less | 19 fewer |
| One connection waits for a new roster | 0.4 less | no fewer |
| After | 1.1 | 28 |

The first three were made together, and are told apart by their threads. What is left is the pools' nudges, the credential's file, the records of losses, the watchdog and the deputy. The aim is missed, in wakes by far.

## Why resting is safe
- **Working directories.** To enter a directory the kernel needs its attributes, which last a read lease at most. So after the last request only a `fork` makes another, in a directory that is known already.
  Those that have been found are still followed. A search can miss a process that forks and ends under it, so one is still made every five minutes.
- **The sweep** also notices that the mount has been frozen, and then takes the kernel's timeouts back. It rests only while there are none. The mount might be frozen after answering the request that ends the rest,
  and before the sweep has woken. So the sweep counts from that request, and not from its own waking.
- **The deputy.** Merely looking less often would make it late for a lease that is nearly over when a file is opened. So it sleeps on a futex, and the first plan wakes it.
  If it has been stopped by itself at just that time, its alarm comes after up to an eighth of a read lease, where it was 50 ms.
- **The roster.** Merely asking once a minute would lose a cluster whose only server is replaced within that minute. So a server keeps the connection, and hangs up on a change or by dying.
  By hand, an idle mount found a server that had joined 8 s before the only other one was killed. A mount that talks to shards still asks every four seconds.

## 100,000 open files: measured, and not mended
Ten programs each opened and read 10,000 small files, on four cores of a machine whose load was over 100.

| | Time | The mount's CPU | Threads, at the peak | Memory, at the peak |
|---|---|---|---|---|
| Before | | | 24 | 21 MB |
| Opening | 85 s | 129 s | 2,086 | 1,167 MB |
| Doing nothing | 8 s | 8.5 s | 34 | 807 MB |
| Frozen for 3 s, and 15 s more | 18 s | 16 s | 2,080 | 920 MB |
| Reading each again | Not ended after a minute | | | |

Every open file is planned four times a second, and swept by the client too, although their deadlines are those of a few links. A profile of the opening had those two walks at its top.
By the code, a late sweep then starts a drop of pages for every file at once, which fills that pool's 2,048 threads. The threads are bounded by the pools, but no setting bounds the memory.
A deadline for each link, and a queue for the drops, would end both. Neither was built.
