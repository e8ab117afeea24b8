# Tethers: pages that take longer to drop than a read lease

## The problem
A mapping shows a page for as long as Linux has it. Only a notice removes one, at 3.6 GiB a second, and a fault maps again any page that the notice has not reached. Nothing stops faults at once without `SIGBUS`.
A writer passed a silent mount after a read lease, so a mount with a few GiB was too late ([W3502](bugs/W3502-pages-of-a-silent-mount.md)). A healthy one with 16 GiB was too ([W3501](bugs/W3501-large-mapping-behind-a-sync.md)).
Linux tells of no mapping and of no page that it lets go. So the mount counts what it has given of each open file, by regions of 32 MiB.

## The design
A mount's files are in two classes. Those that together take *R*/4 to drop need nothing. The largest of the rest have their holds **tethered** before Linux gets another page, and their writers wait for as long as the hold lasts.
What would take longer than that is dropped, oldest regions first. Both begin an eighth of the short limit early, so a reader seldom waits.

The tether is a byte in `Hold::used_inos`, which no hold on a file has ever used, and which every release stores and moves unchanged. So it needs no new level. A server of 0.3.0 is never asked for one, and the mount then keeps to the short limit.
A file that moves from a new server to such a one keeps its byte, and there has only the old protection.

## The options

| Option | Why not |
|---|---|
| Only bound the pages, to what a read lease allows | A renderer's cache of 16 GiB would be fetched again and again |
| Let each session say how long it needs | A successor knows no session, and all writers of a mount's small files would wait for its large one |
| Extend the shard's own lease by a record | Every takeover would wait for the largest mapping |
| Wait for every reader's hold | One frozen reader among 3,000 would hold a log's writer up for a write lease |
| Put the time of the drop into the hold | It depends on all of the mount's other files, so each new one would change every tether. It would also leave no margin on a busy machine. The price is that 2 GiB are waited for as long as 20 |

## Figures
They are of four cores of a machine with a load of 120 to 290, with the default leases and sparse files. The times are from the fault.

| Mapped | Fault | Old bytes until | The write returned after |
|---|---|---|---|
| 6 GiB | None | 0.01 s | 0.01 s |
| 62.5 GiB | None | 0.03 s | 0.03 s |
| 6 GiB | Frozen | 2.9 s | 17.1 s |
| 6 GiB | Cut off | 3.3 s | 15.6 s |
| 6 GiB | Killed | 1.4 s | 15.2 s |
| Eight files of 1,000 MiB, and the write to the one that was not tethered | Frozen | 0.9 s | 1.4 s |
| 62.5 GiB, of which the bound left 23.2 | Frozen | 9.2 s | 16.8 s |
| 20,000 files, before this change | Frozen | 2.5 s | 2.0 s |
| 20,000 files | Frozen | 0.9 s | 2.1 s |
| 50,000 files | Frozen | 1.0 s | 1.6 s |
| 50,000 files | Cut off | 2.0 s | 2.1 s |
| 50,000 files | Killed | 0.1 s | 0.7 s |

The 20,000 files took 4 µs each to drop, and 75 µs before. The rows of 50,000 prove little: that mount was so starved that at most 5,600 files had their page when the fault came. We have not measured whether 0.3.0 keeps more under that load.

## What went wrong
- **We took it that four cores drop three times as fast as one,** and allowed 70 GiB. A frozen mount with 62.5 GiB then showed the old byte for 18.5 s, and the write returned after 17.7 s. Killed, it was 17.5 s against 15.3 s.
  That is the speed of one idle core. The tasks may wait for the file's own locks, or only for the busy machine, where a single drop made 1.8 GiB a second. A render node is busy too. So the limits count on 2 GiB a second, however many cores there are. The tasks remain, for many files and for drops that stop.
- **At first a file beyond the long limit lost all of its pages.** A plain read of a file of 100 GiB would then have held every fetch of the mount up for 6 s, again and again. Hence the regions.
- **A live mount's order to its deputy could have come with any `open`** whose lease was about to lapse, and dropped a warm cache. So a file gets *R*/8 for its renewal, and the open of a large one waits for that.

## What is left
A mount that is both cut off and starved orders its drops late, because the deputy leaves a living mount's plans alone. With 50,000 files it was in time by only 0.07 s. That is W22.
The history has a change by which the deputy acts on an overdue plan in any case. It is reverted, since it has never run, and may drop the pages of a mount that is only slow.
