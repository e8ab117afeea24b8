# L710: a sync was confirmed on top of a log with a gap

## How it showed
Older metadata was put back under a running server. It went on confirming syncs, which no successor could reach. An independent test of stores that go back found it.

## Cause
An append asks only that its own position be free. The swap of `end/N` did fail, but the owner read the older note, or none, and wrote over it.
If only heartbeats had been lost, not even that swap failed, since the note followed only changes.

## Fix
**Every confirmation rests on an unbroken chain of swaps.** The note now follows heartbeats too, and an owner whose note has been replaced by anything stops. The next replay, which has the server's marks, tells a lost note from a lost log.

We thought of reading the previous record beside each append instead. On RADOS that read waits for a frozen daemon which the append would have gone round.

## Cost
An idle shard writes eight more small objects in each read lease. Where the note has no spares, a change may wait for such a write. A note that is deleted or spoilt under its owner now costs a restart of the shard.

## What is left
Two short windows. On RADOS a spare note that the copy still has can confirm the changes of the two or three round trips before the failed swap is understood.
And a copy that is made between a note and the append that it carries, and is put back before the next heartbeat, has the same note. Neither is served afterwards.

## With keepers
An owner answers until its next drain shows the older index, about 100 ms later, and then stops. Those answers are on the keepers' disks, and so are the records that the store has lost, while the rings have room.
`baton keepers repair` puts both back. Blocks that the store has lost stay lost, and give `EIO`. [The keepers' entry](../keepers.md#repairing-a-store-that-has-gone-back) says why no server does that by itself. The case is `store_goes_back_under_a_server_with_keepers`.

## Why the rest stays
Take two histories that differ only in whether the store goes back just after one drain. Until its next request to the store is answered, the owner gets the same bytes in both, from its clients and from its keepers. So it answers in both, or in neither.
The only fix is therefore a request to the store before every answer. That needs no new format, but gives up all that keepers gain: each commit would wait for the store, and for any frozen daemon of it.

It would also save little. The store may as well go back just *after* that request has been answered, and then the same sync is confirmed and the same blocks are lost. To a client, the window only makes the store seem to have gone back a tenth of a second later.
The same holds of the two windows without keepers. Closing them would take another request in turn for each append: a read of the record before it, or a note that follows the append and does not travel beside it.

## Tests
The story `an_owner_confirms_nothing_on_a_store_that_has_gone_back`, and the case `idle_store_goes_back_under_its_server`.
Two stories in `notes.rs` show the windows that are left, and are expected to fail. No fix of them has been built.
