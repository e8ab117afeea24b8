# W3502. A mount that is cut off, frozen or killed drops its mapped pages too late if it has many

## How it showed
An independent test of the limits of 48cf456b found it. A frozen mount that mapped 6 GiB, or 20,000 small files, showed old bytes for up to 1.7 s after another mount's sync had returned. So did one that was cut off or killed.

## Cause
The deputy began an eighth of a read lease before the lease's end, whatever it had to drop, and started a process for each file. Nothing bounded the pages.

## The rule
A mount has no more pages of open files than can be dropped before a writer may pass it. `Burden` counts them, and no fetch or open is answered beyond its limit.

## Fix
[Tethers](../tethers.md) has the design and the figures. The deputy begins earlier by the time that the pages take, also on a mount that is alive and cut off. Its tasks take their drops from a queue.
The writers of the files that do not fit into a read lease wait for a write lease, and what does not fit into that is dropped at once.

## Cost
- A write, a sync, a `chown` or a refused lock waits 15 to 20 s for a silent mount that has over about 1 GiB of that file's pages and has it open. Linux does not say whether they are mapped.
- Such a file costs two logged requests for each time that it is opened.
- A mount keeps about 23 GiB of pages of open files with the default leases.

## Tests
The cases of W3502 in `mappings/large.py`, the shard's stories in `tethers.rs`, and the tests of `burden.rs` and `residue.rs`.

## Pages of failed fetches
A tester of reads saw that a failed readahead leaves its pages in the kernel, empty, and that the mount counted only those that it had filled. 144 reads of a damaged file left 578 MiB of them, by `cachestat`.
The file got no tether, so a writer passed the frozen mount after a read lease. Each failure shrinks its descriptor's readahead, so 576 reads through one descriptor left only 12 MiB.

`Files::fetch` now counts its pages however it ends: with bytes, with an error, or because its caller has gone. It does so at its end. A count at its start would be struck out by a drop that goes around the fetch.
Pages that fail and are then fetched count twice, which at worst brings a tether sooner. The case is `sync_overtakes_the_empty_pages_of_failed_reads`.

## What is left
The deputy must get at least half of the speed that we measured. On a machine that is paused or starved it does not (W22).

A mount that is cut off must itself find each file due, since its deputy leaves the rest while it gives signs of life. A starved mount with 50,000 files was in time by only 0.07 s. The deputy could also act on any plan that is long overdue, at the price of drops on a mount that is merely slow.
