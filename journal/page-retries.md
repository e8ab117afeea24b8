# A fetch that gives up its page (W420, H34, H92)

## The problem
Linux pads a short fetch with zeros, so the kernel's size must be right before the answer. A write that another mount's truncate has overtaken raises that size whenever its thread runs, so the fetch waits for the write's end.
But a direct write ends by dropping its pages, and so waits for the fetch. Stacks on 7.3 showed it: `invalidate_inode_pages2_range` under `fuse_dio_update_attr` in 19 samples, and straight under `fuse_file_write_iter` in 26.
A truncate or an `fallocate` that has had its answer closes the same circle. Only failing the fetch ends it, and Linux repeats only a readahead. So a plain read got `EIO` after a second, and a mapping `SIGBUS`.

## Options
| Option | Outcome |
|---|---|
| Wait longer | [Tried before](bugs/W420-padding-under-an-overtaken-write.md#waiting-longer-tried). The wait never ends |
| Read from the writer's stack that it has raised the size already | Not built. The drop before a write looks like the one after it, and kernels differ in where the second one is. It would be a guess, and a wrong one shows zeros |
| Answer with the padded page, which the write then drops | Not built. Reader and writer wake together, and the reader would see the raised size with the page that it holds |
| Have each lengthening write keep truncates out | Not built. Mounts that append to one log would hand the right to buffer back and forth for each line |
| Have a truncate first wait for the others' writes to end | Not built. It costs each truncate a round, and the error returns with any pause of a third mount |
| **Fail the fetch, and have its thread try again** | Chosen |

The mount already repeats [a copy at the gate](read-gate.md#the-rule) as a tracer. A fetch that has waited for 50 ms does the same: it attaches to its thread, fails, and changes the thread's `EIO` into a restart, or withholds its `SIGBUS`.
Nothing is concluded from `/proc`, which only says whether tracing is harmless. All three waits of a fetch use this one rule, which replaced the special case for `FALLOC_FL_ZERO_RANGE`.

## A second circle
With only that, 3 of 26 runs of the case stood still for 12 to 25 s. A write was dropping its pages and waited for the fetch, the fetch waited for the kernel to take a smaller size in, and each such answer was preceded by a drop because the write might have lengthened the file.
A drop makes the kernel ignore the answer. The write's drop now goes around fetches, which read again, and a fetch gives way whatever keeps the size up. None of 30 runs stood still after both changes. We did not try them apart.

## Cost
Such a reader is stopped for a moment, and takes a thread of the mount meanwhile.

## What is left
- The error stands, after a second, for a thread that has a tracer already, which `emptying_a_log_fails_its_readers_that_are_traced` shows. By our reading it also does for libaio, io_uring, a fault inside a system call, and on other processors than x86-64. Two runs with io_uring met none.
- A `sendfile` that had copied earlier pages returns that short count.
- H92's case with punches still met a wait of two seconds in one run of three. It met no error.

## Short reads and writes from a mapping (W1501, W1502)
Linux returns what a `read` has copied if a later page fails, so a program saw an end that the file never had.

| Option | Outcome |
|---|---|
| Continue the call with changed registers | Not built. A mount that died in between would leave the program those registers, and signals would have to be held back |
| Read the rest ourselves, into the caller's memory | Not built. With a shared offset it could join bytes that are not neighbours |
| **Set the offset back, and repeat the whole call** | Chosen. One `lseek` both moves it and shows whether anybody else has. If so, the short count stands |

A fault inside a `write` or a `send` makes that fail with `EFAULT` before it has done anything, so it is repeated like an `EIO`. Both cases failed at every run before.
Threads that read through one offset at once could in theory see bytes twice, if one reads between our look and our `lseek`, and one again before we undo that.
