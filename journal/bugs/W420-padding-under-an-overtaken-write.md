# W420, W421, H422. A truncate overtook a call that lengthens the file

The `EIO` that the fix brought is [gone for plain reads and mappings](../page-retries.md).

## How it showed
An independent test of the clients found all three. A mount appended and read while another truncated. `sendfile` then gave 4,096 bytes of a file of 10 (W420), and now and then so did `read` (W421). With `fallocate`, the calls stood still for 10 to 20 s (H422).

## Cause
The write had landed, and its answer waited for other mounts. The truncate came in between, and a reader fetched the new last page, which Linux pads with zeros. The answer then raised the kernel's size over them.
An `fallocate` waits for that page after its answer, and meanwhile Linux takes in no smaller size, for which the fetch was waiting.

## Fix
No padded page lies below the end of a write or a copy that is answered. Those fetched during the call are dropped first, and later fetches that come short wait for the call's end.
An `fallocate` keeps other mounts' changes out until it has ended, as a punch does.

## Cost
Such a fetch fails with `EIO` after a second, since the call may need its page. One of five runs of 45 s met an `EIO`, at a load of 270, and we have not traced it. None met zeros. Each `fallocate` takes the right to buffer.

## Tests
`sendfile_gives_zeros_after_a_truncate_has_overtaken_a_write` failed before. `read_fails_after_a_truncate_has_overtaken_an_fallocate` asserts no time, and passed before too. The finder's racing loop stalled in 2 of 2 runs before, and in 0 of 2 after.

## Waiting longer, tried
`emptying_a_log_fails_its_readers_on_the_writers_mount` shows the `EIO`. In two runs of a patched build, the second that `outwait_overtaken_call` allows ran out 54 times.
With 20 s it still ran out eight times. No call failed, but only because the load had ended by then. So the wait does not end by itself while the fetch has its page, and patience only turns the error into a stall. It was not kept.

We have not tried to have every lengthening write keep other mounts' truncates out until its call has ended, as `fallocate` does.
