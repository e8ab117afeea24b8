# P302: `baton du` failed on a full store

**Found by** an independent test of the operator's tools.

**How it showed.** While the store refused the logs, a mount listed and read a directory, but `du` said "the store is full".

**Cause.** `Op::Scan` was missing among the operations that need no log.

**Fix.** It is among them, at no cost.

**Test.** `du_while_the_logs_are_refused`.
