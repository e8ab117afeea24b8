# K11. Before Linux 6.6, a write through the page cache had three races

[No write goes through the page cache](../direct-writes.md) any more, which ends all of this. The rest of this entry is from before that.

The last part, old bytes during a write, has [its own entry](../cached-writes.md). K10, in which [Linux 6.1 itself loses a store](../mapped-pages.md#a-store-that-linux-61-loses), on ext4 too, is open.

## How it showed
We found it by reading, and our documents had it as a limit. Under Linux 6.1, on a mount with a pid namespace of its own, appends of 6,000 bytes through a descriptor that had got `O_APPEND` from `fcntl` had another mount's bytes inside them.
And while the mount's threads were held up, a `write` failed with `ENOSPC` and a mapping went on showing its bytes. By our reading it could also undo the mapping's stores, and one that succeeded could leave the old bytes there.

## Cause
Such a kernel cannot map a descriptor that bypasses the page cache, so one that can read and write goes through it.
- The kernel cuts a write after a page that it has not cached, or whose buffer has gone missing, and marks no piece as the last (`fuse_fill_write_pages`). Only `/proc` tells how long the call is.
- It changes its pages before the mount hears of the write, and after a failure fetches them again over their stores (`fuse_send_write_pages`). The mount drops those pages before it answers.
  But the write may have its last page locked, so the mount waited only 50 ms for the whole drop.

## Fix
- Any piece of such an append may have more to come, unless `/proc` shows that it has not. So it keeps other mounts out until its call has ended, as a [long append](W11-torn-appends.md) does.
- Only the last page can be locked by the write. The mount waits for the others without a limit, and goes around their fetches, which read again.
  At the last it waits until the drop has ended, or its thread is seen asleep in the kernel, as for [K37](K37-zeros-beside-a-truncate.md). The page is then the write's own, which nobody can use, or is being written back under the drop's lock.
  A third party that has it locked just then looks the same, and the drop is next in line. So the page is still not trusted afterwards.

## Cost
Each such append takes the right to buffer. A write that fails, or races with a fetch, starts one or two threads.

## Tests
The cases `short_append_in_a_container_is_torn` and `failed_write_stays_in_its_pages_or_takes_their_stores`, both under Linux 6.1.
`mapping_goes_back_during_a_write_through_the_page_cache` showed what was left. It runs on a new kernel, whose offer a tracer changes so that the mount acts as before 6.6.
We also stored into that page before the write went on, but `fsync` reported no loss.

## Attack
On Linux 6.1, six processes wrote, appended and stored through three mounts, one of them in a pid namespace, and no byte was wrong. A write whose caller was killed did lose stores: that is [L32](L32-killed-write-and-stores.md).

## Refusing the mapping
Before Linux 6.6 a descriptor that can write now bypasses the page cache, and Linux refuses to map it shared. That ends K10 and K11 there, unless the mount has `-o loose_mappings`.
SQLite still works with a journal, or in WAL mode with `locking_mode=EXCLUSIVE` (`only_mappings_that_could_be_stored_into_are_refused`).

The kernels that [lose io_uring's position](../ring-positions.md) write through the page cache, and so had K11. Its case now runs with `-o ring_pages`, and needs no tracer.

## Direct handles, tried
A write whose buffer maps a page that it has already filled can still find the old bytes there. `write_from_a_mapping_of_its_own_first_page_finds_old_bytes` shows that, and is expected to fail.

Only a handle that bypasses the page cache ends it, and the kernels that have K11 lose a ring's position in such a handle, so its calls must be refused. We built that, and ran two programs with `ring_pages`.

| Program | Direct handles | As it is |
|---|---|---|
| `fio --rw=write --ioengine=io_uring` | `Operation not supported` | Writes and verifies |
| `fs.promises.writeFile` in Node.js 20.20, with `UV_USE_IO_URING=1` | Dies of `ENOTSUP` | Works |

We had believed that libuv falls back on a thread. That release does not. So the fix stops plain programs at their first write, and the bug needs one that reads the very bytes which it is writing. It stays open.
