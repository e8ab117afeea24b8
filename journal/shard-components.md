# The shard's components

## The problem
The shard was one struct whose methods were spread over 16 files. 24 of its 28 fields were open to all of them, its files
imported each other in a circle, and outside its unit tests it had no assertion. Whether a writer was silent was decided
from clocks in five places, and four of the stale reads that the simulator had found were there. The next changes, to the
write path, would have had to be made in all of that at once.

## What we built
[ARCHITECTURE.md](../ARCHITECTURE.md) has the table of modules. These were the choices.

**A context with read-only fields, not getters.** `cx.state()` would borrow the whole context, and nearly every function
reads the state while it pushes an effect. So `state`, `log` and `config` are public fields of a type `ReadOnly<T>`, which
can be dereferenced and nothing else. The compiler then found every place that had changed the "logged" state without an
edit. There were seven kinds, although the comment at the top of that file said that there were none. Two (a coordinator's
acknowledgements and an intent's reminder flag) moved into their components. Four are named methods in
`context/unlogged.rs`, each with the reason why a replay may miss it. The clocks are the seventh; see below.

**Components are passed, not reached.** A function's signature says what it can touch. Committing a change needs all the
components that know about clients, so those are grouped as `Clients`, or each signature would have had eight arguments.
A request can need almost anything, so it gets a `Handler` that borrows the components and has no state.

**No trait for components.** Each needs different arguments to export or to check itself, and a common trait would have
had to hand every one of them everything. Instead `Shard::export` and `Shard::check_invariants` destructure the shard
without `..`, so a new component does not compile until both have considered it.

**The exporter is one enum.** It had been two maps, a flag and three options, most of whose combinations were impossible.
It has five states, and its invariant is that the committed ones are exactly the logged outbox.

**`Timing` is methods on the two leases,** not a table of fields, so it is `Copy` and costs nothing to pass.
`check_relations` says which inequalities the protocols rely on, such as that a precopy gives up before its offer does.

**One gate for replies.** `sessions/replies.rs` has the only function that says whether an edit may be shown to a client,
and the only place that sends a reply. Pages, deletions and messages between shards ask the log directly. Anything that
lets a reply leave before its append has only that function and its trigger to change, and can see who must not follow.

**A test of the layers that reads text.** One crate for each layer would have had Cargo enforce the order, at the price of
two dozen manifests and of making every shared item public. `testing/layers` is about a hundred lines, and any crate can use it.
It cannot see a method that a higher module adds to a lower type, as `writers` does to `Draft`.

## Showing that nothing changed
`baton-sim --digest` hashes the first ten numbers of every line of many traces, so names do not count, while times, order
and ids do. We compared 200 plain seeds and 100 with `--buffer-names`, before and after.

| Step | Before | After |
|---|---|---|
| Plain data moved down; `Context`; `Timing` | `21ff4c82ceb936e3`, `3a29b6114d1a44bb` | the same |
| All the components | `52c990a815d43f27`, `4512bae66fb16216` | the same |
| `Op::properties()`, tests, renames and comments | `52c990a815d43f27`, `4512bae66fb16216` | the same |

`cargo run --release -p baton-shard --example cost` was run once on d8c0bcd and on 572be38, side by side, on 32 cores with a
load average of 150. A create and close took 28.6 µs before and 31.6 after, and a lookup 9.8 and 9.5. On so busy a machine
that rules out only a large slowdown, so it should be repeated on an idle one. Counting instructions under Valgrind took too long.

## Wrong guesses, and what we found
- We meant to move one component in each commit. But five other changes to the same files were under way, and each
  intermediate form would have been one more for them to port to. The components went in as one commit, made by a script
  that was run again over each change as it landed.
- The simulator hands a bundle to the importer without encoding it, so fields marked `serde(skip)` survived a move there
  and not on a real network. An intent's reminder flag did. We cleared it in a commit of its own first, so that the
  digests could be compared. A directory's write-back position still survives in the same way, which costs only coverage.
- Once the digests differed, and we suspected the new exporter. The parent had been built one commit too early.
- We expected the new invariants to find a bug, and in 10,000 seeds they found none.
- Seeds 239 and 415 failed before and after alike, and looked like a livelock: the same block was deleted again and again.
  It was slow progress. With the smallest budget, each step of folding a cut moved one extent and then searched the whole
  window for its block, so a truncation waited 90 s for a free layer. A step now takes at least 16 pieces, and that run
  deletes 57 blocks of the file instead of about 600.

## Not done
- The clocks of holds, sessions and orphans are still kept inside the logged records, and are reached through
  `Context::clocks_mut`. Taking them out changes the size of records, and so the times of checkpoints and every digest.
- `format` has heads, pages and the claim. Log records and checkpoints are still the runtime's own types, and there are no
  golden bytes.
- The stories, the fuzzer and the cost example still have a rig each.
- The simulator checks the invariants after every step only while a shard is small. In the few stories with thousands of
  clients it checks at intervals that grow with the state.
