# H893: a change waited out the lease of a mount that had been unmounted

## How it showed
In a run of the whole suite beside other loads, `an_unmount_gives_its_leases_back_and_nobody_waits_them_out` failed: a `chmod` waited 19.8 s of a read lease of 20 s.
The mount had lived for 0.15 s, and had logged its clean end. The test then passed 83 times of 83.

## Cause
An independent reading found it. The client queues its goodbye, closes the link, and only then flushes what it has queued. Closing the link ends the task that receives on it.
If another thread dropped that task's receiver before the flush, the connection was closed with the goodbye still in its buffer.

## Fix
Dropping a receiver first sends what the socket takes at once, as closing a sender does. So no caller has to flush and close in the right order.

## Tests
`what_is_queued_when_a_link_is_dropped_still_leaves` takes the three steps in the bad order.
Our first case confined the mount to one core, and passed 120 unmounts without the fix. `lease_outlives_an_unmount` also lets half of the threads give way to the rest, and then failed within seconds.
