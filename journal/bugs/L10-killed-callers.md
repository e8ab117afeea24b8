# L10: a killed caller's change began long after its death

## How it showed
A rename waited for stores, and its process was killed. A write lease later it replaced a file that had been synced meanwhile. An `F_SETLK` made its second try after its process had gone, and nobody could release the lock.

## Cause
After letting a dying thread go, the mount ran its request to the end, whether or not anything had been sent.

## Fix
The request still runs to its end, but begins no change. One that waits in the client is dropped. One that has been sent is sent again as withdrawn, and a shard that has it waiting now takes note of that.
Until it is answered or past its deadline, the client gives up no lock, so that the lock's next holder does not meet it.

A write that has been taken into a batch is seen through, as a buffered one is, and the client gives up no lock meanwhile.

## Cost
Unlocks on that mount wait for a withdrawn change's answer, for half a write lease at most, and for a killed caller's write until it is stored or refused.

## Tests
The cases `a_killed_rename_replaces_a_later_synced_file` and `a_killed_process_takes_a_lock_for_ever`, and `holders::a_change_that_waits_for_a_frozen_writer_is_not_made_once_its_caller_has_been_killed`.

## Attack
Two more cases broke the first fix, and pass now. In `killed_removal_waits_behind_buffered_names` a removal left its mount after its process had been reaped. Such a request is now dropped.
In `killed_write_outlives_its_lock` a write whose block was waiting for the store came after the truncate of its lock's next holder. Unlocks now wait for such a write.

`killed_write_is_seen_through` shows what is left, where only the process's end orders the two jobs. A batch can hold other callers' writes too, and one write cannot be taken out of its block.

A mount that cannot see its callers does not know that one was killed. There the test in `holders` fails, and `scripts/test-kernels` lists it among the known failures of `pid`.
