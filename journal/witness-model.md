# Modelling early answers before building them

## The problem
Every create, rename and chmod waited for a replicated write to the store: about 2 ms on an idle RADOS, and 9 ms on separate
machines. A render task makes eight such writes in a row. The customer asks for durability only at a sync, but also that losing any
two servers changes no answer. The proposal on the table had twelve rules for **witnesses**: two other servers that hold a shard's
newest edits in memory. Only three of the twelve had been modelled, and none of them together with moves or with what a client is told.

So we wrote the model first (`testing/model/src/witnesses`), and used it to look for a smaller protocol.

## The protocol that came out
1. The log names two witnesses, each with its **incarnation**, a number that changes whenever that server starts.
2. The owner streams its edits to both, in order. A change may be answered **early** once both hold it and everything before it.
3. An edit that names other witnesses is a **barrier**: nothing after it is streamed until it is stored.
4. A successor replays the log and **seals** one witness of the last named pair. That witness acknowledges nothing more in that term,
   and hands over its **tail** of edits, but keeps it. A witness that has restarted neither acknowledges nor can be sealed.
5. The part of the tail that the log lacks goes into the fence's own record. A fence that loses its position replays and seals again.
6. A successor that can seal nobody waits until the old owner's lease on the claim has run out, and a little longer, so that an owner
   that is alive stores what it has answered. It then fences **blind**, and the log says so. Early answers need that lease.
7. An early answer carries its term and its LSN. A client keeps the last such pair for each shard, and learns its fate before it
   believes anything from a later term. An answer is lost exactly if the next fence is blind and lies before that LSN.
8. A sync waits until every such pair is known to be stored, at the shard that gave it, wherever the file has moved since.
9. Whatever one shard tells another about a move waits for the store, as it always has.

## What we dropped from the proposal, and why
| The proposal | What we do | Why |
|---|---|---|
| Old witnesses stop counting when the record that names new ones is sent, and new ones count once it is stored | One barrier | Both halves follow from it. Edits before the barrier are stored no later than the barrier itself, so the old pair may go on counting for them |
| A witness that has held an edit for 0.5 s seals itself and writes its tail to the store | Nothing | It was meant for a partition that takes the owner and both witnesses. But an owner that still has the store writes its own tail while the successor waits (rule 6), and witnesses without the store could not write theirs either. It helps only if the owner dies while both witnesses are cut off, which is three lost servers |
| The witnessed mark never passes a move | Only messages between shards wait | The model finds nothing wrong when a successor recovers an export or an import from a tail. It has no leases, though, and an import brings leases with it, so the code should still treat an import as a barrier |

## What the model shows
It has one directory, one or two shards, three candidate witnesses for each, overlapping appends, successors that race or die, and
deposed owners that go on running. Servers crash, restart empty, or are cut off. In every state:

- an answered change is lost only if three servers or more were lost;
- a synced change is in the store, however many were lost;
- a loss is reported only if there was one;
- a change that a fence left out never comes back;
- the directory is in exactly one log, or on its way between two.

`cargo test -p baton-model --test witnesses` visits about 2 million states in five scopes and finds no counterexample. It then drops
each of 16 rules in turn, and finds one every time, of 6 to 18 steps. Two of those are easy to miss on paper:

- **A sync that asks only the file's present owner.** A change is lost in a blind takeover, the successor moves the directory away, and
  the new owner, which never knew of the change, confirms the sync.
- **A client that keeps only its newest pair.** A successor's first early answer replaces the pair of the lost change, and is then stored.

## Wrong guesses
- We expected that the scope for a stale tail needed three changes, two takeovers and a replacement. That did not finish in eight
  minutes. Once the fence itself names the new witnesses, which also saves an append, it takes two changes and 9 steps.
- We tried to shrink the search by losing servers only after a claim. It saved 10 to 15% of the states and would have left out replacing a
  restarted witness, so we took it back.

## What it leaves out
A move together with three lost servers is searched only as far as the counterexample for one missing rule. With every rule, that scope did not
finish in five minutes, so moves are checked in full only with takeovers that lose nobody. The largest scope that did finish has two changes, two
takeovers and three losses: 11.8 million states.

The model counts a witness that a successor cannot reach as lost. The simulator later showed what that hides: one successor that is itself cut off
from both witnesses fences blind, although nobody would say that three servers were lost. [Deposits](deposits.md) mend that, and the model can now let any successor give up on its witnesses.

It also leaves out leases and capabilities, which the model of the handoff has; transactions; trimming; ids and inode numbers that a blind fence must not
hand out again; and real time. Rule 6's wait is an assumption in the model, not a clock. If the wait is too short, a change is lost with
fewer than three lost servers, and rules 7 and 8 still report it.
