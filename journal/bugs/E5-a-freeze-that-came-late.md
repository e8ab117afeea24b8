# E5. Two cases failed once each in a full run at a load of 270

## A truncate seemed to outlast its lock

### How it showed
`evicted_mount_gives_up_a_lock_under_which_another_has_a_call_waiting` found its file empty, and said that the truncate had been made after its caller's lock had passed on. That would be a loss.
The truncate's mount logged no failed call, and 23 ms lay between its expiry and its report of the lost lock. We suspected that it had taken the call up then.

### Cause
The case sent `SIGSTOP` to the writer's mount and began the truncate at once. Linux gives that signal to one thread, and the others run on until that one has had a processor.
So the writer gave up its buffer, and the truncate was made at once, 14 s before the lock passed on. The case looked only at the file, and only at its end.

| Trial | Outcome |
|---|---|
| The unchanged case, with only the main thread of the writer's mount starved | 4 of 4 fail with the same words |
| The signal is sent 20 or 200 ms late | The truncate returns within 10 ms. The file is empty, and the logs are like those of the failure: both holds expire, and no call fails |
| The writer is frozen for sure | The truncate gets `EIO`, and its mount logs that a call failed |
| The same, with the truncate's mount frozen 0 to 8 s into the call, woken 0 to 1 s after the writer, and with none, half or all of its threads starved | 29 of 29 get `EIO`, and the file keeps its bytes |

The failing run did not record when its truncate returned, so its cause is inferred from these. The 23 ms are no window: the mount expires *because* it has read of the loss, and the report comes later.
Until that expiry its deadline stays at the neighbour's last announced time, and after it the call is void.

### Fix
The case waits until every thread of the writer has stopped, as do the two that share its set-up. It also asserts that the truncate is still waiting when the lock is ended, which it had taken on trust. Its verdict and its times are the same.
With the main thread starved as above it passes 4 of 4.

Other cases also go on at once after a `SIGSTOP`. We have not gone through them.

## A drill's `baton down` reported a lost write

`drill_with_more_keepers_keeps_the_originals_disks` kills everything under a writer, and starts an adopted copy of the store, which lacks what only the keepers had.
If that copy ends between a file's mark and its flush, the write is lost in it. The machine's next mount inherits the loss, and `baton down` rightly reports it. With a file that was written 0.2 or 0.4 s before the kill and left open, it did so both times.

The drill now starts no mount, since its verdict is only about the keepers' disks.
