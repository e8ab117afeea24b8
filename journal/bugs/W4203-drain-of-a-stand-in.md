# W4203, P4403, P3314: orders that do less than they say

**Found by** two independent tests of the operator's tools.

**W4203 is fixed.** `baton drain` called a server empty while it stood in for a dead one, and so served the whole file system. It counted only the server's own shard. Now it fails, and names the server to start or to drain first.

**P4403 is open.** A drained server can still be chosen to stand in, since failover does not know the orders. It costs a second takeover when that server is stopped. No fix was tried.

**P3314 is open.** `baton limit` does not slow changes of a file that the client writes or has locked. They are spared because a client has one change of a file in flight, so a flush would wait behind a slowed one, and flushes must never wait.
We looked at letting such a change wait for a quarter of a read lease at most. That breaks the promise about flushes, and its test. The sound fix is to make the change at once and have the client delay its caller, which needs a new message.

Each has a case in `testing/cases/commands/printing.py`. The last two are expected to fail.
