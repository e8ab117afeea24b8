# H4561: on a full disk, a run could not swap the head that frees it

**Found by** repeating the case of W4521. One run of about twenty ended with "the store is full", where it should have given up the snapshot that did not fit.

**Cause.** By our reading, a directory store checks its reserve for each write alone, so those that are under way together can take it. The run did not wait for them after the first had failed, and swapped its head before it freed the batch.

**Rule.** A full mirror can always be emptied.

**Fix.** After a write has found the store full, the run waits for the others, frees the batch, and only then swaps.

**Cost.** One more look for the batch's objects when it is abandoned.

**Test.** `testing/cases/play W4521`, in which it is a race.

**Other options.** The store could count the writes that are under way. That would change when every directory store refuses data.
