# W4366. A loss that was acknowledged during a replacement was not listed

The fix of [P1962](P1962-losses-during-a-replacement.md) had left it. It is fixed.

The old process accepted the losses, and handed over before its answer had left. The command asked the new one, which had nothing left to accept. So the operator was not told which files lack a write.
The rule is that **a mount is at rest only when it owes no answer that its heir could not give.**

An acknowledgement now counts as work, as a request of the kernel does, until its answer is written. The cost is that a command which does not read its answer makes a replacement fail.

The case is `loss_that_is_accepted_during_a_replacement_is_not_listed`.
