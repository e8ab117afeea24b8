# W3501. With no fault, a large mapping shows old bytes after another mount's sync

## How it showed
An independent test of the limits of 48cf456b found it. One mount mapped 16 GiB, and another overwrote the last byte with `O_SYNC`. The write returned after 4 s, and the mapping showed the old byte for 0.7 s more.

## Cause
The mount dropped all of the file's pages by one notice, at 3.6 GiB a second, and Linux maps again any page that the drop has not reached. The shard gave a holder that talks one read lease, and then answered as if it had caught up.

## The rule
A change of an open file returns only once each other mount has answered, or has bound itself to have dropped the file's pages. `Callbacks::may_pass` alone decides that, for a `CatchUp` and for a `Warn`.

## Fix
- The shard waits for a mount for as long as that talks, up to a write lease.
- A mount's deputy drops the pages of a catch-up that is late, so the rule also holds beside a server of 0.3.0, and at the end of that write lease.
- The old timer also broke circles of mounts that wait for each other. Now a catch-up that is held up for three quarters of a read lease shuts the gate, drops the pages around all fetches, and answers then.
- A [tethered](../tethers.md) file keeps its pages through a revocation, and its catch-up drops only what the shard says has changed.

## The same mistake elsewhere
[The list of all waits](../timers.md) has the rest. Three more answered too soon, by reading:

- A revocation was acknowledged after 50 ms if a fetch had some page locked, with all later pages still there. The drop now goes around that fetch, which reads again. A case with a block that never came passed on the old code too, since its check of unleased pages went around the fetch in time.
- A catch-up whose `getattr` failed was answered with the pages still there. It now drops them.
- A truncate by the client library succeeded although its `CatchUp` had failed. It now fails as a write does.

## Cost
A write to a file of which a healthy mount maps 6 or 62.5 GiB took 0.01 to 0.03 s, a punch 0.01 s and a truncate 0.3 s. After a write or a punch no other page had gone. Linux itself still drops them all when it next hears of the new size or mtime, as by a `stat`.

A client that calls itself a mount, talks and never answers now delays each write to a file that it holds by a write lease, where it was a read lease.

## Tests
The cases of W3501 in `mappings/large.py`, which hold the mount's notices and its deputy up for 15 s, and the shard's stories in `tethers.rs`.

## What we did not take
- **To fail the writer after a write lease.** Any reader could then make every write of a file fail, after it had been committed.
- **To send the ranges with the `CatchUp`.** Its writer knows only its own, so the mount could not tell which version its other pages are of.
