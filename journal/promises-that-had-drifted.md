# Promises from which the pages had drifted

We compared `docs/semantics.md` and `docs/security.md` with their text at 61f4243, from which `testing/promises.md` was made.

## D16: a call that waits for a silent mount delays no other
The page had gained an exception for renames between shards. That is [fixed](bugs/H90-rename-behind-a-silent-reader.md). It had also excepted a starved thread from the 0.9 s for which a cached name may delay a call.
That wait was for a short name to time out, and there are no short names any more.

## D36: a removed file stays usable on any live mount
The page had gained three exceptions. Two are of a mount that is silent or frozen, which is not live: by B7 it must hold nobody up, so nothing can be kept for it without end.
The third was a live mount that has no hold left, which is [fixed as far as memory allows](bugs/K21-no-holds-left.md).

## D52: a writer that does not flush is evicted within sixteen write leases
The page says that a mount which answers is never evicted. **This cannot be kept together with B9,** which has no exceptions: only a client that cannot be reached may lose unsynced data.

Take an honest mount that has accepted a write, reaches its shard, and reaches nobody who takes its blocks, for seventeen write leases. It renews, and answers each reminder with `Flushing`.
Take a modified client that has buffered nothing, and sends the same messages at the same times. Shard, gateways and store see the same of both, so they treat both alike.
If they evict, the honest mount, which was reachable throughout, loses a write that had returned. If they do not, the other is not evicted.

Could the evicted mount keep its write, and commit it later? Others would meanwhile read and write the file without it. Committed after their writes, it undoes synced data, against B1 and B3. Committed under them, it changes bytes that
they have read as they were, though the write had returned before. And a truncate or a removal meanwhile loses it anyway.

So we keep the data. Those who wait get an error within the sixteen leases, which is all that the eviction was for, and an operator can evict. [L6](bugs/L6-evicted-writers.md) has the attempt that failed.
