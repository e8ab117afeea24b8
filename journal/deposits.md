# Deposits: a successor that cannot reach its witnesses

## The problem
Losing any two servers must change no answer. But a successor that reached neither witness waited, and then fenced blind. If the successor was
itself the one that was cut off, an early answer was lost with one failed server while both witnesses were well. The model had missed it,
because it counted a witness that a successor cannot reach as lost. So had the simulator's checker, which counted both ends of a cut. Counting only
the server that is cut off made seed 3097 fail, and the story `a_successor_that_is_cut_off_changes_no_answer` shows it in a few lines.

## The options
| Option | What becomes of it |
|---|---|
| Only a successor that reaches a majority may fence blind | It fails the very story. Of five servers, the restarted owner reaches two that are not its witnesses, and so a majority |
| A majority must also have lost touch with both witnesses, or else relays the seal | It mends that story, and fails with three servers. Two of them restart and are cut off from the third. They are a majority, and cannot tell that from a dead third server, for which they must not wait. Two were lost, and the answer with them |
| Wait for as long as a witness's sign of life changes in the store | It is safe. But the shard stays down for as long as the cut lasts, unless the failover monitor learns to prefer successors that reach the witnesses, and with a one-way cut there may be none |
| **A witness that is left holding edits writes them to the store** | It needs no knowledge of who reaches whom. The first design had it, and we had dropped it as useless |

We rejected the first three on paper, and kept their counterexamples as stories.

## How it works
Three servers hold an early answer, and each of them tries to get it into the store: the owner by its log, and a witness by a **deposit**, once it has
had the same oldest batch for 375 to 500 ms. A successor that can seal nobody waits for all three, and then takes what it finds.

- **A witness does not seal itself.** The first design had it do so, which would have ended early answers for the whole term after one stall of the store.
  So a deposit may be incomplete, and the fence that uses it is still blind. That costs nothing, because a blind fence says exactly which edits it kept.
- **A shard has one deposit, which only grows.** A write may land at any later time, and must not replace a longer tail. The model finds that loss if the rule is dropped.
  One object also means that nothing needs collecting, and that the second witness usually only reads.
- **The wait counts time in which the store takes writes.** It used to count time in which the store answered reads. A store that takes no writes for a while would then
  have used up the wait while nobody could deposit.

## The price
While all is well, there is none: 100 creates with pauses from 0 to 700 ms cause no request for a deposit (`witnesses_write_nothing_while_all_is_well`). While a
shard's appends stall for half a second, each witness makes two reads and a write of up to 1 MiB, and tries again beside them every 125 ms, with at most four attempts under way.
The wait before a blind fence has grown from 1.75 to 2.25 s.

That broke the bound on calls. After a power cut of servers and clients together, the independent check saw reads of a dead writer's file end 4.75 s after the servers had started: the fence first, and then the writer's read lease.

| Option | Verdict |
|---|---|
| Count the dead writer as a second fault, which doubles the bound | The formula can be read so, but it would mend the test and not the wait |
| Let the writer's read lease run during the wait, since the successor accepts links | A writer that came with a move must first be sent here by the exporter's successor, which is waiting too |
| *Chosen:* wait 1 s once later starts of both witnesses have answered | The rest of the wait is for early answers to stop, and without their witnesses they have |

This assumes that a server's earlier start is dead. If both witnesses were only frozen, and wake beside their replacements while the owner cannot read its claim, an answer can be lost. The fence is blind, so that is reported.

## The model
With `--cuts`, a successor may give up on its witnesses at any time, and that counts as no loss. We searched all five earlier scopes in that way, 35 million states
in all, and found no counterexample. That took nine minutes on a busy machine, so the tests search one smaller scope, in which each of the two new rules has a counterexample when it is dropped.

## Spreading the witnesses
Each server prefers the two that follow it in the roster, but a shard used to keep a pair for as long as it answered. So the first two servers to start
witnessed all the others for good. Now a shard also calls the servers that it prefers to its pair, and names the first two that answer. That is the same change
as replacing a dead witness: the edit that names the pair is a barrier, so it costs one append. A server that comes and goes causes at most two of those a second, since
it counts as present for a second after it was heard. Racks need only another order of preference, in `Shard::use_witnesses`.
