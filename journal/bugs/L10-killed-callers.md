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

A rename, a truncate, a link, a `chmod` and a `mkdir` each got `SIGTERM` while their server was frozen. Nothing changed after the process had been reaped.
Signals that dump a core, and those that follow a handled one, were not taken for fatal: [H45](H45-fatal-signals-that-stay-pending.md).

## Callers that the mount cannot see
Such a mount does not know that one was killed (`killed_truncate_that_its_mount_cannot_see`). **That cannot be mended** without failing the calls of every program that has a timer or a child. In `fs/fuse/dev.c`:

- `request_wait_answer` queues one interrupt, when its first wait ends for any signal. The interrupt names only the request. A fatal signal ends the second wait, and then, for a request that has been read, the thread goes on to a third without a word. So a kill and a handled signal send the same bytes.
- `fuse_dev_do_write` refuses errors from 512 on, so no answer has a call restarted. `ESTALE` does that once, for calls by path only, and the second try meets the same pending signal.
- A thread takes its request back only while that is unread, and looks at that once. Queueing it again with `FUSE_NOTIFY_RESEND` comes too late for a thread that has been killed.

The thread is held until its change is made or no longer can be, as on a local disk. So whoever waits for the process or for its locks is safe there too.

## Since then
The rest is refused: [a mount now serves only callers that it can see](../seen-callers.md). See `unseen_caller_with_a_descriptor_writes_or_cannot_let_go`. The case of the truncate is now `killed_truncate_that_waits_for_another_mount_is_made`.
