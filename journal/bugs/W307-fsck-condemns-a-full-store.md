# W307 and U9: `fsck` said that no shard owned a subtree

**Found by** an independent test of the operator's tools, and once by the check of the promises under faults (U9).

**How it showed.** While the store refused the logs, `fsck` said that no shard owned the root. The manual's advice for that is to restore the whole store.

**Cause.** A shard whose log is refused did not answer `Op::Locate`, and silence counted as "does not own". An earlier change had already made `fsck` wait for rounds in which all shards answer and nothing moves,
which is the likely cure of U9. On a full store it then failed after 90 s, with the same exit status as for damage.

**Fix.** `Op::Locate` only looks, so it is answered from the stored state. A silent shard now also keeps a subtree from counting as sound, since it might be a second owner. Doubt has [its own exit status](U34-fsck-ends-without-a-report.md).

**What it costs.** Nothing.

**Tests.** `fsck_while_the_logs_are_refused`. We could not repeat U9: `fsck_beside_moves_and_kills` passes with and without this change.
