# L45: a process whose name was no text could not be seen

## How it showed
A process called `отрисовка` lost its lock, and its child overwrote what the next holder had synced. Another was killed in a call, and the mount did not notice.

## Cause
Linux keeps 15 bytes of a thread's name, and so can cut a letter in two. The name is part of `stat` and `status` in `/proc`, which the mount read as UTF-8. When that failed, it took the thread for one that it cannot see,
or left it out of the look after an expiry, and knew neither its groups nor its capabilities.

## Fix
One function reads those files, and takes any bytes.

## Cost
None.

## Tests
The cases `holder_of_a_lost_lock_whose_name_is_no_text` and `killed_caller_whose_name_is_no_text`.
