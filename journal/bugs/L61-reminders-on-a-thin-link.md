# L61: a healthy mount was evicted for reminders that had yet to reach it

## How it showed
In the simulator, a writer read 90 small files while replies reached it at 160 kbit/s. Another client then read the file that it was writing. After a write lease the writer was evicted.
It is another instance of [L6](L6-evicted-writers.md), whose thin links were thin only towards the servers.

## Cause
Small files travel inside replies, and a link may have a megabyte of those on its way. The flush request and every reminder were behind them, while the writer's renewals kept arriving. So it seemed to ignore the reminders.

## Fix
A renewal that is sent again says how old it is. If it is a second old or more, its client counts as lagging, as one does whose flushes are slow to come. It then has sixteen write leases to answer, and whatever it says renews all of its holds.
Any change of 1 KiB or more now shows a lag towards the servers, and not only a flush.

## Cost
A modified client can have those sixteen leases by giving its renewals an age. It could have them before, and more by answering.

## Test
`a_writer_whose_reminders_are_behind_the_small_files_that_it_reads_is_not_evicted`, in the simulator's `crowds.rs`.
