# L10: a killed caller's change began long after its death

## How it showed
A rename waited for stores, and its process was killed. A write lease later it replaced a file that had been synced meanwhile. An `F_SETLK` made its second try after its process had gone, and nobody could release the lock.

## Cause
After letting a dying thread go, the mount ran its request to the end, whether or not anything had been sent.

## Fix
The request still runs to its end, but begins no change. One that waits in the client is dropped. One that has been sent is sent again as withdrawn, and a shard that has it waiting now takes note of that.
Until it is answered or past its deadline, the client gives up no lock, so that the lock's next holder does not meet it.

Nor is the thread let go before then, since a server that is frozen or far behind reads the request before its withdrawal.

A write whose blocks are still being stored is dropped with its batch, and one whose flush has left is withdrawn like any change. Linux sends one write of an inode at a time, so that batch has no other writer.

## Cost
Unlocks on that mount, and the end of the killed process, wait for a withdrawn change's answer, for half a write lease at most.

## Tests
The cases `a_killed_rename_replaces_a_later_synced_file` and `a_killed_process_takes_a_lock_for_ever`, and `holders::a_change_that_waits_for_a_frozen_writer_is_not_made_once_its_caller_has_been_killed`.

## Attack
Two more cases broke the first fix, and pass now. In `killed_removal_waits_behind_buffered_names` a removal left its mount after its process had been reaped. Such a request is now dropped.
In `killed_write_outlives_its_lock` a write whose block was waiting for the store came after the truncate of its lock's next holder.

In `killed_write_is_seen_through` and `killed_changes_that_have_reached_a_frozen_server`, only the process's end orders the two jobs. Both failed before and pass now,
as does the story `a_write_whose_caller_has_gone_is_dropped_while_its_block_waits_and_withdrawn_after_that`.

A mount that cannot see its callers does not know that one was killed. There the test in `holders` fails, and `scripts/test-kernels` lists it among the known failures of `pid`.
That cannot be mended. `request_wait_answer` sends one interrupt, for the first signal of any kind, and nothing when a fatal one ends its second wait. It sends none of the signal's details, and a reply of
`ERESTARTSYS` is refused by `fuse_dev_do_write`. So a mount could only give a change up at every signal, and fail the calls of any program with a timer or a child. The thread is held until its change is made or no longer can be,
so whoever waits for the process or for its locks is safe there too.

A rename, a truncate, a link, a `chmod` and a `mkdir` each got `SIGTERM` while their server was frozen. Nothing changed after the process had been reaped.
