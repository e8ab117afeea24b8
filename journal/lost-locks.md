# One rule for lost locks

## The problem
A program locks one file and changes others by path. If its mount expires or dies, the lock passes on, and nothing tells the program.
Release 0.2.1 tried to stop exactly those who might count on the lock: the holder, its children, and every newer child of its ancestors, found in `/proc`. That was wrong in both directions.

- It stopped too many. `init` is an ancestor, so one idle viewer with a shared lock stopped every new program of the machine (H1001).
- It stopped too few. Through another mount of the machine passed stores into a mapping, calls that were waiting already, an orphan under a subreaper (L48), and a holder whose mount had not heard of its eviction (L668).
  On every mount passed an older process that worked for the holder.

Each of those has a case in `testing/cases/locks`.

## The rule
1. A lost lock stops its holder. An exclusive one stops everybody on the machine. That ends when the holder unlocks, closes, ends or locks anew, or on an operator's word.
2. The mounts of a machine share one write lease as far as exclusive locks go. Each writes down until when its locks are sure to stand. The others make no change after that, and expire when such a lock is lost.
3. No lock passes on before the time that was written down.

A proposal for the first part assumed one mount for each machine. The other two parts make several mounts behave as one.

## Why it holds with several mounts
Let a program have an exclusive lock on mount A, and let B be another mount of its machine. The lock passes on at *P*. A has written *T* into its register before the program heard of the lock, and keeps raising it.

**T is never later than P.** *T* is a write lease from A's oldest confirmed renewal, so no shard ends the hold before it by itself. An eviction leaves the locks, since the step that freed them is gone.
A itself releases them early when it hears of an eviction or is stopped. So B marks A's register before it first reads it, and A marks its locks as lost before it looks for that mark. If A finds it, it keeps the locks until *T*.
If it does not, whoever comes later reads that they are lost.

| A change through B | Why it is not made after *P* |
|---|---|
| A new call, by anybody | B reads A's register first. Before *T* its deadline at the shard ends by *T*. After *T* it waits, and once the lock is known to be lost it fails |
| A call that was waiting, in B or at a shard | It has that deadline, also if B is frozen. B's expiry makes it void before any deadline is raised |
| A call that was waiting in the kernel | It is old after B's expiry, as after any other |
| A write through an older descriptor | The same |
| A store into a mapping | No page is lent from a quarter of a lease before *T*, and the expiry ends the mapping. A store into a page that was lent earlier comes before any other client's look at the file, so it might as well have been made before *P* |
| A write that had returned | It was accepted before *T*, and no other client sees the file without it. So B commits it, even after the expiry |

**B cannot miss a loss.** The register counts losses, so one is seen even if the file was closed while B was frozen. A lock that is given up after *T* stays counted until its shard has answered.

**If A is silent past T,** it may be frozen, or the servers may be away, which must expire nobody. B asks the lock's shard who has it, and waits for as long as that shows A's lock or does not answer.
Any other answer makes the lock lost. The pause that follows only lets A speak first, so no timer allows a change.

**The stop ends by evidence.** A running mount hears the unlock or the last `close`. A dead one hears nothing, so the others look for a process that has the file open. A holder can fork and end during that search,
so it ends only with a pass that finds no new process. At first it missed a descriptor that is in a socket, or in a thread's table of its own, and a mapping that only a child still has ([L4461](bugs/L4461-hidden-holders-of-a-lock.md)).

## Options
| Option | Outcome |
|---|---|
| Keep the search for kin, and give shared locks no suspects | Ends H1001 only. An orphan under a subreaper looks like the next task, and a store has no caller |
| One mount for each machine | Sound and simple, but breaks mounts of several volumes. Not built |
| Mark a holder with something that children inherit, such as a limit that Linux ignores or a named control group | Would stop only its descendants, orphans included. It misses older workers and all stores, and `sudo` can reset a limit. Not built |
| Refuse B's changes without an expiry | A store can wait in a page until the refusal ends, and so can a call at a shard. Both would need machinery that an expiry already has |
| Have B expire as A does | Our first version. It lost B's buffered writes for a fault of A, which a review refused. Hence the last row of the table above |
| Ask the shard before every change | Would keep evictions quick, at a round trip for each change while any neighbour has a lock. It does nothing for a call that then waits. Not built |
| Make other processes wait for the holder to let go, in place of `EIO` | Its helper's call would then be made just after the holder was killed |
| Kill only the holder | The command of `flock --close` outlives it, and the holder's end lets that through. So descendants are stopped first, and killed with it |

## Costs
- One idle holder of a lost exclusive lock keeps its machine from writing. `baton status` names it, and a render node kills it.
- `baton evict` frees the locks of a silent client up to a write lease late. A mount that has ever had a neighbour keeps exclusive locks as long when it is evicted or stopped.
- The loss of an exclusive lock ends the open files and the locks of the machine's other mounts.
- W43 grows: a process that only has a dead mount's locked file open, in the same way as its holder, keeps the whole machine stopped, and is killed on a render node. [S3804](bugs/S3804-readers-are-killed-for-a-lock.md) has since narrowed that.
- A lost shared lock no longer stops its holder's children, unless they have its descriptor. [L4462](bugs/L4462-children-of-a-shared-lock.md) has since ended that.
- Each mount looks at `/run/baton` a few times a second, and before each fetch of a page that can be stored into. We measured none of this.

## Wrong guesses
- We expected the mount to shrink by some 650 lines. What the search for kin took, the tie between mounts, the report and the killing have more than taken again: the files of `locks` and `caller/processes.rs` went from 2,149 lines to 2,394.
- The register kept an owner's strongest lock until its last unlock. That did no harm while all locks were alike, but would have made every idle SQLite database an exclusive holder.
- Naming a holder first took a search of all descriptors. With ten such mounts on four crowded cores, 10 of 10 cases saw no name or no kill within 10 s. The lock's taker is now asked first.
  A search is left for a lock whose taker has gone, as after a shell's `flock 9`, and for a dead mount's `flock` while something else keeps that mount's device in use.
- Three cases of waiting calls first passed on release 0.2.1, because their calls were waiting in a lookup, ahead of any guard.
- A mount that was stopping followed its neighbours no more. If one lost a lock just then, as it does when it expires with this one, the last writes waited for ever (H1308). An independent test found that, and
  that a lock which was taken anew counted only on its own mount and the one that had lost it (H1307). `locks/next_mounts.py` has their cases.
- Most tests of an expiry gave their mount a claim by an exclusive lock. Under this rule they would have passed whatever became of old calls, so their locks are shared.
