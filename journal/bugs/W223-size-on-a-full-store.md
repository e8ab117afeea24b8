# W223: a size went back on a full store when its writer was cut off

Found by the simulator, with `--gateways` and seed 60017734. It was then listed as never explained, until an independent reading of the journal pointed to its cause.

## How it showed
On a full store, a writer read its own buffered append, and was cut off. After a read lease another client's `stat` gave the old size.

## Cause
[W221](W221-size-that-a-read-has-shown.md) had a read commit what it shows. Writes that the store refuses cannot be committed, so the read showed them all the same, and others passed the silent writer.

## Fix
It was mended after that seed had been run, by the work on [U6](U6-shown-size-goes-back.md), and nobody noticed. A client shows kept writes only once the shard has logged that others must wait for them (`must_guard_kept_writes`), and fails the read if it cannot have that logged.
The seed no longer means the same run, since the simulator has changed. So we wrote the history down instead. It passes, and with the defence `ReadersWaitForWhatWasShown` off it fails with the old symptom. Through mounts, release 0.3.0 passes too.

What remains is U6: the size goes back if that writer dies or expires with its writes still kept.

## Tests
The story `so_they_do_for_one_that_has_read_them_and_is_cut_off`, and the case `end_that_a_read_of_kept_writes_has_shown_goes_back_in_a_cut`.
