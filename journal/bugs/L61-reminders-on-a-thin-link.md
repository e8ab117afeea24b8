# L61: a healthy mount was evicted for reminders that had yet to reach it

## How it showed
In the simulator, a writer read 90 small files while replies reached it at 160 kbit/s. Another client then read the file that it was writing. After a write lease the writer was evicted.
It is another instance of [L6](L6-evicted-writers.md), whose thin links were thin only towards the servers.

## Cause
Small files travel inside replies, and a link may have a megabyte of those on its way. The flush request and every reminder were behind them, while the writer's renewals kept arriving. So it seemed to ignore the reminders.

## Fix
A renewal that is sent again says how old it is. If it is a second old or more, its client is behind. For as long as such renewals keep coming on its link, it has sixteen write leases to answer, and whatever it says renews all of its holds.
A client that hears nothing at all gives its link up after half a write lease, and so is evicted as soon as it was. One that had no link is reminded as soon as it has one.
Any change of 1 KiB or more now shows a lag towards the servers, and not only a flush.

## Cost
Those who want the file of a writer that is behind wait for it, for sixteen write leases at most.
A modified client can have those sixteen leases by giving its renewals an age. It could have them before, and more by answering.

## Tests
The last two of the simulator's `crowds.rs`, and `a_writer_that_has_had_no_link_is_reminded_as_soon_as_it_has_one` in the shard's `hostile.rs`.

## Attack
A real mount whose incoming packets were dropped above the same rate was not evicted, with the fix or without it.
At first a late renewal began the writer's time anew. A client that heard nothing then held others up for longer than the bound, which the second of those tests shows.
A real writer that heard nothing for five seconds in every six, while its directory kept moving and another mount read its file, lost nothing. One that heard nothing at all held another writer up for a write lease, as before.
