# K37. A cached read gave zeros beside a truncate

This is fixed, but for one race that cannot be, and that we have never seen.

## How it showed
We found it by reading, and our documents had it as a limit. A `read` had found its page, and waited for its own buffer. Meanwhile the file was cut to 100 bytes on the same mount. The read returned 4,096 bytes, of which 3,996 were zeros that the file had never had.
A truncate on another mount did not have that effect.

## Cause
Linux fills the rest of a file's new last page with zeros, and a reader holds no lock. Another mount's truncate has the page dropped first, so the reader keeps its old bytes. Our own did not.

## Fix
A truncate drops that page before it is answered. If the page is dirty, the drop waits with the page locked, and so still comes first.

At first it waited only 50 ms for that if the file could be stored into, or a fetch was in hand. It now waits until the drop has ended, or `/proc` shows the drop's thread asleep in the kernel.
That thread then has the page's lock, or is in line for it before the truncate's own. A fetch that had read the page before the truncate reads again, finds the file shorter, and waits until the kernel knows that.

That drop also passed for a sign that another mount was waiting for us, so the truncate of a dirty page waited only 0.25 s for the others to catch up. It no longer counts.

## What is left
- A reader that is interrupted between finding a growing file's last page and looking at the size gets that page's padding. `filemap_read` and `filemap_splice_read` take the page, read the size and copy, with no lock and no request in between.
  A drop leaves the reader its page, and no notice can fill a page that has been dropped. The size must rise before the other mount's sync returns. So the mount cannot prevent it while a last page can be cached,
  and `splice` and, before Linux 6.6, every file that can be mapped need that. We have never seen it, not even with 32 readers that shared one core and followed some hundreds of appends. `reader_that_is_interrupted_at_the_end_of_a_growing_file_gets_zeros` goes on looking, and is allowed to fail.
- A truncate gives up waiting for other mounts after 0.25 s if another drop is waiting for it, since they may be too. Its kernel holds the write-backs until it is answered (`fuse_set_nowrite`), and so the right to buffer.
  Another mount's fetch may be waiting for that right, with a page locked that it must drop or cut to catch up.

The first has no fix. For the second, the truncate would have to know that the mount which it waits for is not the one that waits for it. We tried to wait without that timer.
Two mounts that stored into one file and truncated it then stood still for 4 s at a time, where no call had taken 1.3 s, and the case of the third mount did not end within 40 s. So the timer stayed at first.

## Cost
A truncate into a cached page starts a thread and sends one more notice, and takes 50 ms longer if that page is dirty.

## Tests
The cases `read_beside_a_truncate_gives_zeros`, `read_beside_the_truncate_of_a_dirty_page_gives_zeros` and `read_beside_a_truncate_whose_drop_is_late_gives_zeros`, which holds the mount's threads for a second.
`a_fetch_that_its_own_mount_has_overtaken_reads_again` covers the fetch, and `truncate_of_a_dirty_page_leaves_a_slow_mount_behind` the wait for others.
`truncate_that_a_third_mount_waits_for_leaves_a_slow_mount_behind` covers the timer.

## Attack
A mapping was filled, cut and lengthened 165 times beside `sendfile` and another mount's reads, while its mount was stopped for up to 0.12 s at a time, so that the first fix's 50 ms could run out.
No store before a cut was lost, none beyond it came back, and no truncate took over half a second.

## Without the timer
The timer is gone, since the other mount need not wait for its fetch. Linux takes a smaller size in before it waits for a locked page, so a catch-up now looks at the size, and drops the other pages around the fetch.
One round in about forty still took a read lease. That mount's own truncate had been answered, and its thread was waiting at the fetch's page, while the catch-up waited for its cut before it would raise the size.
Its stack shows that it is past the cut, as for the mount's own calls. Then none of 139 rounds took over 1.5 s. A cut inside the very page that is being fetched can still cost a read lease.

## Why the mount cannot wait for that reader
[A review](../review-of-the-rules.md#the-proofs) asked why the mount does not wait until no thread is inside a read before it raises the size.
We have since read the source. `filemap_read` and `filemap_splice_read` call `filemap_get_pages` and then `i_size_read`, and Linux's own comment there excepts a size that rises in between.
So the padding must be filled before the size rises, or the size must wait until nobody has the page. Each way fails:

| Way | Why not |
|---|---|
| Fill the page first | `FUSE_NOTIFY_STORE` raises the size before it copies. Our own notice of a size rests on just that, since its one byte cannot be read |
| Look at every thread's stack | Linux unwinds a running thread from where it last slept, and a thread runs while an interrupt or the hypervisor has its processor. A renderer's threads always run. So the mount would either guess, or wait for ever |
| Stop every running thread as its tracer | That stops every program of the machine each time that an open file grows, and fails their `epoll_wait` with `EINTR`. It misses threads that have a tracer, the kernel's own, and those outside our pid namespace |
| Evict the page by `POSIX_FADV_DONTNEED`, which fails while a reader has it | It also fails for a page that is mapped. And the page must go within a read lease in any case (D7, D40), after which nothing shows who still has it |
| Have every read come to the gate | That tells of a read's start and not of its end, and [leaves no cache](../read-gate.md#cost) |

Any such wait would also be unbounded, since the reader may be starved. Meanwhile every other read of the file on that mount would have to wait or miss synced bytes, against D15 or B3.
