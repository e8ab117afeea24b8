# P3002: a busy shard never took a new keeper, nor gave up a dead one

An independent test of keepers replaced a dead one under a hundred changes a second, on a store that took 150 ms for a write. The command failed after 30 s and over a hundred swaps. `keepers add` succeeded in the same state, although no log counted the new keepers.

**The cause:** a swap may change the keepers only if most have noted the present index. A busy log began each drain in the turn in which the last had ended, before the notes had even been sent.

**The rule:** load may delay an operator's order, but not for ever. And a command succeeds only once its order has taken effect.

**The fix:**
- While a step lacks only notes from keepers that answer, the next drain is held back (`log/keeper_set.rs`). That lasts a quarter of a read lease at most, and a hold that was in vain is not repeated for two read leases.
- `keepers add` waits until every running log names the new keepers, and says which shards do not run. `replace` marks the old keeper as leaving only after that, so commits stay on the keepers meanwhile.
- `status` names the keepers that a log does not count yet, or still needs.

**What lost:** a hold of 40 ms, after which a member counts as late, would starve again behind a keeper whose syncs take longer, as they do under the heaviest load. Taking the step on notes of an earlier swap needs no hold, but changes a rule that the model has checked.

**The cost:** one drain waits for one round of notes, once for each keeper that is added or removed.

Both cases in `keepers/busy_logs.py` failed before the fix. `a_log_that_is_never_idle_replaces_a_dead_keeper` shows it in the core.
